//! Follows one group for a sleeping device, by a tail like any reader's. So it sees only what the user may.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use guildhall_authority::Authority;
use guildhall_home::Home;
use guildhall_machine::Watched;
use guildhall_protocol::{
    Class, Frame, Head, Modes, Offer, Problem, PublicKey, Step, TailFrame, TailMode, decode_message,
};
use guildhall_replica::Replica;
use guildhall_tail::Tail;
use tokio::time::{Instant, sleep};

/// A reader whose tail ends takes a snapshot, which only the device can. So it is woken once this many
/// tails in a row have ended early: it has been removed from a stream, or is too far behind.
const ENDS_MAX: u32 = 4;
const EARLY: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(2);

pub(super) struct Watcher {
    pub replica: Arc<Replica>,
    pub home: Arc<Home>,
    pub authority: Arc<Authority>,
}

enum End {
    News,
    /// The tail has ended, or the group is not served.
    Ended,
    /// This server cannot follow the group just now.
    Waiting,
}

impl Watcher {
    /// Returns when the device has a reason to look.
    pub async fn until_news(&self, user: PublicKey, watched: &Watched) {
        let (mut heads, mut ends) = (watched.heads.clone(), 0);
        while ends < ENDS_MAX {
            let began = Instant::now();
            match self.follow((user, watched), &mut heads).await {
                End::News => return,
                End::Ended => ends = if began.elapsed() < EARLY { ends + 1 } else { 1 },
                End::Waiting => {}
            }
            sleep(PAUSE).await;
        }
    }

    /// Moves `heads` on.
    async fn follow(&self, (user, watched): (PublicKey, &Watched), heads: &mut [Head]) -> End {
        let Some(known) = self.replica.known(watched.group) else { return End::Waiting };
        // After a loss the heads may be none of the group's.
        if !known.chain.continues(watched.record) {
            return End::News;
        }
        let id = known.tenure();
        let hub = match known.chain.current().server == self.replica.config.key.public() {
            true => match self.authority.hub(id).await {
                Ok(hub) => hub,
                Err(no) if Frame::problem(&no.0) == Some(Problem::Unavailable) => {
                    return End::Waiting;
                }
                Err(_) => return End::Ended,
            },
            false => self.home.hub(id.group),
        };
        drop(known);
        let mut frames =
            Tail::frames(|| hub, None, (user, id.number), heads.to_vec(), modes(watched));
        while let Some(frame) = frames.next().await {
            match decode_message(&frame[4..]) {
                Ok(Frame::Tail(frame)) => {
                    let moved = frame.statement.value.heads[0];
                    if watched.streams.contains(&moved.stream) && has_message(&frame, user) {
                        return End::News;
                    }
                    heads
                        .iter_mut()
                        .filter(|it| it.stream == moved.stream)
                        .for_each(|it| *it = moved);
                }
                Ok(Frame::Offers) if watched.offers.is_some() => {
                    return End::News;
                }
                _ => {}
            }
        }
        End::Ended
    }
}

fn modes(Watched { streams, offers, .. }: &Watched) -> Modes {
    let channels = streams.iter().filter(|it| it.is_channel()).map(|it| (*it, TailMode::Messages));
    let mut channels = Vec::from_iter(channels);
    let own = if channels.len() < streams.len() { TailMode::Messages } else { TailMode::Heads };
    channels.sort_by_key(|(channel, _)| *channel);
    let known_offers = offers.filter(|it| *it != Offer::digest(&[]));
    Modes { own, channels, is_partial: true, known_offers }
}

/// Whether `frame` has a message that is not purged, by another than `user`.
fn has_message(frame: &TailFrame, user: PublicKey) -> bool {
    let runs =
        frame.steps.iter().filter_map(|it| if let Step::Slots(it) = it { Some(it) } else { None });
    runs.flat_map(|it| it.iter().flatten()).any(|slot| {
        slot.entry().is_some_and(|it| it.content.class() == Class::Message && it.author != user)
    })
}
