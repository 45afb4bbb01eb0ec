//! Asking for the chain elsewhere. The server that answers the user may be a former authority,
//! which would never tell of its successor.

use futures::FutureExt;
use futures::future::RemoteHandle;
use guildhall_flow::CALL_LIMIT;

use crate::Group;

/// Spot checks from one answer of a second source to the next question.
const CHECKS_BETWEEN: u32 = 40;

/// When a session asks: at its first spot check, and again after one check, two, four and so on
/// until a source has answered.
#[derive(Default)]
pub(crate) struct SecondSource {
    /// The last question. It gives whether it was answered.
    asking: Option<RemoteHandle<bool>>,
    /// Spot checks since then, and how many make the next one due.
    checks: u32,
    wait: u32,
}

impl SecondSource {
    /// Counts a spot check.
    pub fn ask_if_due(&mut self, group: &Group) {
        self.checks += 1;
        if let Some(asking) = &mut self.asking {
            let Some(was_answered) = asking.now_or_never() else { return };
            let after_failure = (self.wait % CHECKS_BETWEEN * 2).clamp(1, CHECKS_BETWEEN / 2);
            self.wait = if was_answered { CHECKS_BETWEEN } else { after_failure };
            self.asking = None;
        }
        if self.checks >= self.wait {
            let (question, asking) = group.clone().ask_elsewhere().remote_handle();
            tokio::spawn(question);
            (self.asking, self.checks) = (Some(asking), 0);
        }
    }
}

impl Group {
    /// Asks one server for the chain, other than the user's home and the authority, if any is
    /// known. The server that answers the user may be a former authority, which would never tell
    /// of its successor. A session does this by itself. Run it beside other calls, which then move
    /// on to any later tenure that it finds. A failure is noted as an [incident](Self::take_incidents).
    pub async fn ask_second_source(self) {
        self.ask_elsewhere().await;
    }

    /// Returns whether a source gave a true chain.
    async fn ask_elsewhere(self) -> bool {
        let (client, authority) = (self.client(), self.chain().map(|it| it.current().server));
        let mut links =
            Vec::from_iter(self.knowledge().directory.sources().map(|it| client.link(it)));
        links.retain(|link| !client.is_home(link) && Some(link.server()) != authority);
        if links.is_empty() {
            return false;
        }
        let link = &links[client.random().below(links.len() as u64) as usize];
        let learned =
            self.consult(link, self.hedge(), tokio::time::Instant::now() + CALL_LIMIT).await;
        learned.inspect_err(|fault| self.note_incident(link.server(), fault)).is_ok()
    }
}
