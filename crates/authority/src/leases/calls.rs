//! Keeps one line going: a round whenever there is something to say, and else one in each period.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{LEASE, RETRY_MAX, WAIT_LIMIT};
use guildhall_host::Lane;
use guildhall_protocol::{GroupId, Hint, encode};
use guildhall_replica::lease_round::{Role, Round};
use guildhall_replica::peer::{PeerFrame, PeerRequest, ReplicaRequest, ask_replica};
use guildhall_tenure::lease::Reply;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::Authority;
use crate::lease_lines::{Line, Way};
use crate::moment::Moment;
use crate::peers::Peer;

/// Two rounds in a row can be lost within a lease.
const PERIOD: Duration = Duration::from_secs(3);
/// After news, since the other server is likely to have more soon. It doubles up to the period.
const PAUSE_MIN: Duration = Duration::from_millis(10);
/// Of a round's questions. Members choose their homes' addresses, which may be long.
const ROUND_BYTES_MAX: usize = 256 << 10;
/// Rounds that follow each other at once: enough to ask about every row again. Further ones keep the pause.
const RUN_MAX: usize = 512;
/// A witness that has been silent for this long is passed over, if the operator has not named it.
pub const SILENCE_MAX: Duration = Duration::from_secs(30);

fn next_round(role: Role, line: &mut Line) -> Round {
    let ((mut questions, mut ended), mut bytes) = (line.exchange.poll(), 0);
    questions.retain(|it| {
        bytes += encode(it).len();
        bytes <= ROUND_BYTES_MAX
    });
    ended.retain(|_| role == Role::Witness);
    let subjects =
        questions.iter().filter(|_| role != Role::Witness).map(|(id, _)| line.subjects[id]);
    Round { role, since: line.exchange.version(), subjects: subjects.collect(), questions, ended }
}

/// Runs until the line has no questions.
pub async fn keep_calling(authority: Arc<Authority>, way: Way) {
    let (replica, lines) = (&authority.replica, &authority.lines);
    let (link, mut silent_since) = (Peer::new(replica, &way.1), Instant::now());
    let (mut pause, mut failures, mut rounds) = (PAUSE_MIN, 0, 0);
    loop {
        let (round, wake) = {
            let mut table = lines.table.write();
            let Some(line) = table.line_mut(&way) else { return };
            let round = next_round(way.0, line);
            if line.exchange.is_empty() && round.ended.is_empty() {
                return table.close(&way);
            }
            (round, line.wake.clone())
        };
        // This replica may be the only one that is cut off.
        let fellows = Vec::from_iter([None].into_iter().chain(replica.config.peers().map(Some)));
        let (began, asked) = (Instant::now(), Moment::now(&replica.host));
        let call = authority.call_line((&way.1, &link), fellows[failures % fellows.len()], &round);
        let reply = timeout(WAIT_LIMIT, call).await.ok().flatten();
        let reply = reply.filter(|it| it.answers.len() == round.questions.len());
        let has_failed = reply.as_ref().is_none_or(Reply::is_foreign);
        let has_news = reply.is_some_and(|reply| authority.take_reply(&way, (round, asked), reply));
        pause = if has_news { PAUSE_MIN } else { PERIOD.min(2 * pause) };
        if has_failed {
            authority.take_failure(&way, silent_since.elapsed());
            failures += 1;
            sleep(pause.saturating_sub(began.elapsed())).await;
        } else {
            silent_since = began;
            let _ = timeout_at(began + pause, wake.notified()).await;
            // A server that says each time that all has changed must not keep this one busy.
            rounds = if began.elapsed() >= pause { 0 } else { rounds + 1 };
            if rounds > RUN_MAX {
                sleep_until(began + pause).await;
            }
        }
    }
}

/// Makes a round for a fellow that gets no reply itself.
pub async fn relay(authority: &Arc<Authority>, hint: Hint, round: Round) -> PeerFrame {
    let link = Peer::new(&authority.replica, &hint);
    let reply = authority.call_line((&hint, &link), None, &round).await;
    reply.map_or(PeerFrame::No, PeerFrame::Leases)
}

impl Authority {
    async fn call_line(
        self: &Arc<Self>,
        (hint, link): (&Hint, &Peer),
        fellow: Option<usize>,
        round: &Round,
    ) -> Option<Reply> {
        let (host, config, round) = (&self.replica.host, &self.replica.config, round.clone());
        let frame = match fellow {
            // A handoff's target may be the witness that it inherits.
            _ if hint.server == config.key.public() => {
                self.answer_round(hint.server, round).await.ok()
            }
            Some(fellow) => {
                let request = ReplicaRequest::Leases { server: hint.clone(), round };
                ask_replica(host, config, fellow, &request).await
            }
            None => {
                let refusal = Reply::foreign(round.since, round.questions.len());
                let frame = link.ask(&PeerRequest::Leases(round), Lane::Live, WAIT_LIMIT).await;
                frame.or_else(|| link.take_mismatch().then_some(PeerFrame::Leases(refusal)))
            }
        };
        let PeerFrame::Leases(reply) = frame? else { return None };
        Some(reply)
    }

    /// Returns whether any answer is new.
    fn take_reply(&self, way: &Way, (round, asked): (Round, Moment), reply: Reply) -> bool {
        let mut table = self.lines.table.write();
        let Some(line) = table.line_mut(way) else { return false };
        (line.is_failing, line.time) = (false, reply.time);
        let news = line.exchange.handle((round.questions, asked), reply);
        // Answers that had grown old count again.
        let is_back =
            line.replied.replace(asked).is_some_and(|it| it.age(&self.replica.host) >= LEASE);
        let groups = match is_back {
            true => Vec::from_iter(line.subjects.values().map(|it| it.0)),
            false => news.iter().map(|id| line.subjects[id].0).collect(),
        };
        if line.exchange.is_due() {
            line.wake.notify_one();
        }
        self.mark_stale(&mut table, groups);
        self.lines.replies.send_replace(());
        !news.is_empty()
    }

    fn take_failure(&self, way: &Way, silence: Duration) {
        let mut table = self.lines.table.write();
        let is_new =
            way.0 == Role::Witness && silence >= SILENCE_MAX && !table.silent.contains_key(&way.1);
        let Some(line) = table.line_mut(way) else { return };
        line.is_failing = true;
        if is_new && self.named_witness().is_none() {
            let groups = Vec::from_iter(line.subjects.values().map(|it| it.0));
            table.silent.insert(way.1.clone(), Moment::now(&self.replica.host));
            self.mark_stale(&mut table, groups);
        }
    }

    /// A request waits for the lease of `group`, so its questions go first, and at once unless they were just asked.
    pub(super) fn hurry(&self, group: GroupId) {
        let mut table = self.lines.table.write();
        if !table.hurry(group, |replied| replied.age(&self.replica.host) >= RETRY_MAX) {
            self.mark_stale(&mut table, [group]);
        }
    }

    /// Has the rows of `groups` polled again.
    pub(crate) fn mark_stale(
        &self,
        table: &mut crate::lease_lines::Table,
        groups: impl IntoIterator<Item = GroupId>,
    ) {
        for group in groups {
            let log = self.replica.config.log_of(group);
            table.stale[log].insert(group);
            self.lines.wakes[log].notify_one();
        }
    }
}
