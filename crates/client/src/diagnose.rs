//! Why an invite does or does not lead to the authority.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::{Chain, Hint, InviteLink, Tenure, Time};
use tokio::time::{Instant, timeout};

use crate::{Client, Error, Fault, Group};

/// Where an invite leads. Whether it still admits anyone shows only by using it.
#[derive(Clone, Debug)]
pub struct Diagnosis {
    /// The user's home, if it is used, and then each hint.
    pub sources: Vec<SourceReport>,
    /// The longest chain verified, after any redirects.
    pub chain: Option<Arc<Chain>>,
    /// The time that the authority signed, or why it could not be had.
    pub authority: Result<Time, Error>,
}

/// What one source said.
#[derive(Clone, Debug)]
pub struct SourceReport {
    /// The source.
    pub hint: Hint,
    /// Whether it was asked as the user's home.
    pub is_home: bool,
    /// How long it took.
    pub elapsed: Duration,
    /// The last tenure of its chain, which verified and is no older than the invite.
    pub tenure: Result<Tenure, Fault>,
}

impl Client {
    /// Asks every source of `link` on its own, and then the authority. It joins nothing.
    pub async fn diagnose(&self, link: &InviteLink) -> Diagnosis {
        let home = self.options().home.iter().filter(|_| self.home().is_some());
        let others = link.hints.iter().filter(|hint| home.clone().all(|home| home != *hint));
        let group = self.invited(link);
        let asked = home.clone().chain(others).map(|hint| self.examine(link, hint, &group));
        let sources = join_all(asked).await;
        let authority = match group.chain().filter(|chain| chain.reaches(link.tenure, link.last)) {
            Some(_) => group.probe().await,
            None => Err(Error::summing_up(sources.iter().filter_map(incident).collect())),
        };
        Diagnosis { sources, chain: group.chain(), authority }
    }

    async fn examine(&self, link: &InviteLink, hint: &Hint, all: &Group) -> SourceReport {
        let (alone, source, began) = (self.invited(link), self.link(hint), Instant::now());
        let part = timeout(WAIT_LIMIT, alone.ask_chain(&source, alone.hedge()))
            .await
            .or(Err(Fault::Silent));
        let tenure = part.flatten().and_then(|part| {
            alone.learn(&part, &source)?;
            all.learn(&part, &source)?;
            let usable = alone.finder().directory.usable().map(|chain| *chain.current());
            usable.ok_or(Fault::Behind)
        });
        let (is_home, elapsed) = (self.is_home(&source), began.elapsed());
        SourceReport { hint: hint.clone(), is_home, elapsed, tenure }
    }
}

fn incident(report: &SourceReport) -> Option<crate::Incident> {
    Some(crate::Incident { server: report.hint.server, fault: report.tenure.clone().err()? })
}
