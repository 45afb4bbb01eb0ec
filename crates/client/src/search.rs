//! Asking sources for a group's chain, all at once, while a request is under way.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::RETRY_MAX;
use guildhall_host::{Frames, Lane, Route};
use guildhall_link::decode_frame;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{ChainPart, Frame, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::progress::{Progress, Way};
use crate::{CallError, Fault, Group, Link};

pub(crate) type Called = Result<(Bytes, Frames), CallError>;

/// The first frame of a reply, unless it is a problem.
pub(crate) fn first_frame(group: &Group, called: Called) -> Result<(Frame, Frames), Fault> {
    let (bytes, rest) = called?;
    group.knowledge().counts.received_bytes += bytes.len() as u64;
    match decode_frame(&bytes).map_err(Lie::from)? {
        Frame::Problem(problem) => Err(problem.into()),
        frame => Ok((frame, rest)),
    }
}

pub(crate) fn is_home(group: &Group, link: &Arc<Link>) -> bool {
    group.client().home().is_some_and(|home| Arc::ptr_eq(home, link))
}

impl Group {
    /// The chain that `source` has, still unverified. Only the home gets a signed request, which
    /// lets it ask others.
    pub(crate) async fn ask_chain(&self, source: &Arc<Link>) -> Result<ChainPart, Fault> {
        let request = match is_home(self, source) {
            true => Request::Lookup(self.lookup(source.server())),
            false => self.knowledge().directory.request(self.id()),
        };
        self.knowledge().counts.round_trips += 1;
        match first_frame(self, source.call(Route::Client, Lane::Live, request.to_bytes()).await)? {
            (Frame::Chain(part), _) => Ok(part),
            _ => Err(Lie::Shape.into()),
        }
    }
}

/// Each source that has been asked, with how many records it showed last.
#[derive(Default)]
pub(crate) struct Search(Mutex<Vec<(Arc<Link>, Option<u32>)>>);

impl Search {
    /// Keeps asking every source, those that turn up later too, and the home if `with_home`.
    pub async fn run(&self, group: &Group, progress: &Progress, with_home: bool) -> Infallible {
        let (mut changes, mut asking) = (group.changes(), FuturesUnordered::new());
        loop {
            let client = group.client();
            let mut links = Vec::from_iter(client.home().cloned());
            links.extend(group.knowledge().directory.sources().map(|hint| client.link(hint)));
            for link in links.into_iter().filter(|link| with_home || !is_home(group, link)) {
                let mut sources = self.0.lock();
                if !sources.iter().any(|(asked, _)| Arc::ptr_eq(asked, &link)) {
                    asking.push(self.keep_asking(group, progress, sources.len(), link.clone()));
                    sources.push((link, None));
                }
            }
            tokio::select! {
                biased;
                Some(never) = asking.next() => return never,
                _ = changes.changed() => {}
            }
        }
    }

    async fn keep_asking(
        &self,
        group: &Group,
        progress: &Progress,
        index: usize,
        link: Arc<Link>,
    ) -> Infallible {
        let (way, began) = (Way::Source(index), Instant::now());
        loop {
            let calling = progress.calling(way, &link);
            let learned = group.ask_chain(&link).await.and_then(|part| {
                group.learn(&part, &link)?;
                self.0.lock()[index].1 =
                    Some(part.skipped.saturating_add(part.records.len() as u32));
                group.knowledge().directory.usable().map(drop).ok_or(Fault::Behind)
            });
            calling.end(false);
            let later = sleep(RETRY_MAX.max(began.elapsed() / 4));
            let is_passing = learned.as_ref().is_err_and(Fault::is_passing);
            match learned {
                Ok(()) => progress.worked(way),
                Err(fault) => progress.pause(group, (way, &link), fault).await,
            }
            if !is_passing {
                later.await;
            }
        }
    }

    /// Shows the chain to each source that still takes itself for the authority.
    pub fn correct(&self, group: &Group) {
        for (link, records) in self.0.lock().iter() {
            let (Some(records), Some(chain)) = (*records, group.chain()) else { continue };
            let believed = chain.tenures().iter().rfind(|tenure| tenure.records <= records);
            if believed.is_some_and(|it| it != chain.current() && it.server == link.server()) {
                tokio::spawn(group.clone().witness(link.clone(), None));
            }
        }
    }
}
