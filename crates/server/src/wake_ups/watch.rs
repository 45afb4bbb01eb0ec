//! Follows one group for a sleeping device, by a tail like any reader's. So it sees only what the user may.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use guildhall_authority::Authority;
use guildhall_home::Home;
use guildhall_machine::{Command, RULES_SET, SleepStep, Sleeper, Watched};
use guildhall_protocol::{
    Class, Frame, Head, Modes, Offer, Problem, PublicKey, Step, TailFrame, TailMode, decode_message,
};
use guildhall_replica::Replica;
use guildhall_tail::{BACKFILL_SLOTS_MAX, Tail};
use tokio::time::{Instant, sleep};

/// A reader whose tail ends takes a snapshot, which only the device can. So it is woken once this many
/// tails in a row have ended early: it has been removed from a stream, or is too far behind.
const ENDS_MAX: u32 = 4;
const EARLY: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(2);
/// Heads are stored whenever one has moved so far, since the next leader must be able to catch up from them.
const STORED_EVERY: u64 = BACKFILL_SLOTS_MAX / 4;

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

/// How far one of a sleeper's watches has come.
struct Progress<'a> {
    sleeper: &'a Sleeper,
    watch: usize,
    heads: Vec<Head>,
    stored: Vec<Head>,
}

impl Watcher {
    /// Returns when the device has a reason to look, by its `watch` of that index.
    pub async fn until_news(&self, sleeper: &Sleeper, watch: usize) {
        let (heads, mut ends) = (sleeper.watches[watch].heads.clone(), 0);
        let mut progress = Progress { sleeper, watch, stored: heads.clone(), heads };
        while ends < ENDS_MAX {
            let began = Instant::now();
            match self.follow(&mut progress).await {
                End::News => return,
                End::Ended => ends = if began.elapsed() < EARLY { ends + 1 } else { 1 },
                End::Waiting => {}
            }
            sleep(PAUSE).await;
        }
    }

    async fn follow(&self, progress: &mut Progress<'_>) -> End {
        let (user, watched) = (progress.sleeper.user, &progress.sleeper.watches[progress.watch]);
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
            Tail::frames(|| hub, None, (user, id.number), progress.heads.clone(), modes(watched));
        while let Some(frame) = frames.next().await {
            match decode_message(&frame[4..]) {
                Ok(Frame::Tail(frame)) => {
                    let moved = frame.statement.value.heads[0];
                    if watched.streams.contains(&moved.stream) && has_message(&frame, user) {
                        return End::News;
                    }
                    let heads = progress.heads.iter_mut();
                    heads.filter(|it| it.stream == moved.stream).for_each(|it| *it = moved);
                    self.store_if_far(progress).await;
                }
                Ok(Frame::Offers) if watched.offers.is_some() => {
                    return End::News;
                }
                _ => {}
            }
        }
        End::Ended
    }

    async fn store_if_far(&self, Progress { sleeper, watch, heads, stored }: &mut Progress<'_>) {
        let first = &self.replica.shards[0];
        let is_far =
            |(new, old): (&Head, &Head)| new.position.saturating_sub(old.position) >= STORED_EVERY;
        // To propose it any sooner would switch the set on, and end the way back to the last release.
        if heads.iter().zip(&*stored).any(is_far) && first.log.switched_on() >= RULES_SET {
            let (user, endpoint, id) = (sleeper.user, sleeper.endpoint.clone(), sleeper.id);
            let step = SleepStep::Advance {
                user,
                endpoint,
                id,
                watch: *watch as u32,
                heads: heads.clone(),
            };
            if first.propose(&Command::Sleep(step)).await.is_ok() {
                stored.clone_from(heads);
            }
        }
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
