//! Replaying a stream from its start.
//!
//! Only the state must be carried along in order. So one pass skims each part's state changes, to
//! find the ledger that the next part starts from. Other tasks then replay every part in full from
//! its ledger, and check every signature.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::StreamExt;
use futures::future::BoxFuture;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::{AuthorCheck, Commit, Lie};
use guildhall_protocol::{
    Chain, Claim, Facts, Head, Index, Ledger, Owed, Positions, ReplayError, Roots, State, StreamId,
    Tip, Window,
};

use crate::parallel::in_parallel;
use crate::read::read_ahead::{self, Source};
use crate::read::repeats::LiveEntries;
use crate::{AuditFault, Error, Group, Reading};

/// A stream that passed.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The last commit replayed.
    pub head: Head,
    /// The state after it.
    pub state: State,
    /// The totals.
    pub progress: AuditProgress,
}

/// How far an audit has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AuditProgress {
    /// Commits that have passed.
    pub commits: u64,
    /// Commits in all. It grows if a purge lands during the audit.
    pub total: u64,
    /// Signatures checked.
    pub signatures: u64,
    /// Withheld slots among the commits.
    pub withheld: u64,
}

fn failed(position: u64, fault: impl Into<AuditFault>) -> Error {
    Error::AuditFailed { position, fault: fault.into() }
}

/// The audit checks signatures itself, so that it can name the position of a bad one.
struct CheckLater;

impl AuthorCheck for CheckLater {
    fn check(&self, _: &[Claim]) -> bool {
        true
    }
}

/// One page.
#[derive(Default)]
struct Part {
    commits: Vec<Commit>,
    /// The facts of each slot that one of the commits cites.
    cited: BTreeMap<u64, Facts>,
    jumps: guildhall_protocol::Jumps,
    /// Why the audit ends here.
    error: Option<Error>,
}

impl Group {
    /// Replays `stream` from position 0 to its present head: every link, signature, purge and
    /// state root. For a channel it replays the group-wide stream first, whose members and roles
    /// each commit is held to. The work is spread over `tasks` tasks, best one for each core.
    pub async fn audit(
        &self,
        stream: StreamId,
        tasks: usize,
        mut report: impl FnMut(AuditProgress) + Send,
    ) -> Result<Audit, Error> {
        loop {
            let breaks = self.reader().breaks;
            let outcome = self.audit_indexes(stream, tasks, &mut report).await;
            let position = |index| self.reader().losses.numbering(stream).position(index);
            return match outcome {
                // What was replayed before a loss need not be what the stream has after it.
                _ if breaks != self.reader().breaks => continue,
                Err(Error::AuditFailed { position: at, fault }) => {
                    Err(failed(position(Index(at)), fault))
                }
                Err(Error::HistoryHidden { floor }) => {
                    Err(Error::HistoryHidden { floor: position(Index(floor)) })
                }
                outcome => outcome.map(|(audit, _)| audit),
            };
        }
    }

    async fn audit_indexes(
        &self,
        stream: StreamId,
        tasks: usize,
        report: &mut (dyn FnMut(AuditProgress) + Send),
    ) -> Result<(Audit, Ledger), Error> {
        let (tasks, mut live) = (tasks.clamp(1, 256), LiveEntries::default());
        let (mut ledger, mut owed, mut progress) =
            (None, Owed::default(), AuditProgress::default());
        loop {
            let readable = self.read(stream, Window::NONE).await?.stream.indexes();
            if readable.start > Index(0) {
                return Err(Error::HistoryHidden { floor: readable.start.0 });
            }
            let wide = match stream.is_channel() {
                true => Some(self.audit_group_wide(tasks).await?),
                false => None,
            };
            let left = progress.total..readable.end.0;
            let stuck = std::mem::replace(&mut progress.total, readable.end.0) == readable.end.0;
            let pages_max = tasks.div_ceil(2).min(READS_MAX);
            let parts =
                read_ahead::pages(self.clone(), Audited(stream), left, pages_max).map(|part| {
                    part.unwrap_or_else(|error| Part { error: Some(error), ..Part::default() })
                });
            let replays = parts.map(|part| {
                self.prepare((stream, wide.clone()), part, &mut ledger, (&mut owed, &mut live))
            });
            {
                let mut results = pin!(in_parallel(replays, tasks));
                while let Some(result) = results.next().await {
                    let AuditProgress { commits, signatures, withheld, .. } = result?;
                    progress.commits += commits;
                    progress.signatures += signatures;
                    progress.withheld += withheld;
                    report(progress);
                }
            }
            match (owed.settled(), &ledger) {
                (Ok(()), Some(ledger)) => {
                    let (position, id) = (ledger.tip().size() - 1, ledger.tip().previous());
                    let (head, state) = (Head { stream, position, id }, ledger.state().clone());
                    return Ok((Audit { head, state, progress }, ledger.clone()));
                }
                (Err(error @ ReplayError::Unjustified(position)), _) if stuck => {
                    return Err(failed(position, error));
                }
                // A purge landed during the audit, beyond the head that it set out for.
                _ => {}
            }
        }
    }

    /// What a channel's commits so far are judged by.
    fn audit_group_wide(&self, tasks: usize) -> BoxFuture<'_, Result<Ledger, Error>> {
        Box::pin(
            async move { Ok(self.audit_indexes(self.id().stream(), tasks, &mut |_| {}).await?.1) },
        )
    }

    /// Skims `part`, and returns its full replay.
    fn prepare(
        &self,
        (stream, wide): (StreamId, Option<Ledger>),
        mut part: Part,
        ledger: &mut Option<Ledger>,
        (owed, live): (&mut Owed, &mut LiveEntries),
    ) -> impl Future<Output = Result<AuditProgress, Error>> + use<> {
        let start = self.chain().zip(part.commits.first()).map(|(chain, first)| {
            let begin = || Ledger::start(self.id(), stream, first.header().tenure);
            (chain, ledger.get_or_insert_with(begin).clone())
        });
        if let (Some((chain, _)), Some(ledger)) = (&start, ledger)
            && let Err(error) = skim(chain, ledger, owed, &part)
        {
            part.error = Some(error);
        }
        if let Some(second) = part.commits.iter().find(|commit| live.repeats(commit)) {
            part.error = Some(failed(second.index().0, Lie::Entry));
        }
        async move {
            let progress = start
                .map(|(chain, ledger)| replay((&chain, wide.as_ref()), ledger, &part))
                .transpose()?;
            part.error.map_or(Ok(progress.unwrap_or_default()), Err)
        }
    }
}

#[derive(Clone)]
struct Audited(StreamId);

impl Source for Audited {
    type Page = Part;

    fn page_slots(&self) -> u64 {
        2048
    }

    async fn read(self, group: Group, positions: Positions) -> Result<(u64, Part), Error> {
        let (start, mut count) = (positions.start, (positions.end - positions.start) as u32);
        let Reading { page: commits, stream } = loop {
            match read(&group, self.0, start, count).await {
                // Halving a page that the authority cannot prove closes in on the commit at fault.
                Err(Error::Lied { server, lie })
                    if group.chain().is_some_and(|chain| chain.current().server == server) =>
                {
                    count /= 2;
                    (count > 0).then_some(()).ok_or(failed(start, lie))?;
                }
                page => break page?,
            }
        };
        if commits.iter().filter_map(Commit::entry).any(|it| it.is_later()) {
            return Err(group.authority_lied(Lie::Later));
        }
        let (mut cited, jumps) = (BTreeMap::new(), stream.settings().jumps.clone());
        for commit in &commits {
            let cites = commit.entry().and_then(|entry| entry.content.cites(&jumps));
            let Some(position) = cites.filter(|&it| it < commit.index().0) else { continue };
            let facts = match position.checked_sub(start) {
                Some(index) => commits[index as usize].slot().facts(),
                None => read(&group, self.0, position, 1).await?.page[0].slot().facts(),
            };
            cited.insert(position, facts);
        }
        Ok((commits.len() as u64, Part { commits, cited, jumps, error: None }))
    }
}

impl Part {
    fn cited_by(&self, commit: &Commit) -> Option<Facts> {
        self.cited.get(&commit.entry()?.content.cites(&self.jumps)?).copied()
    }
}

/// At least one commit, from `start` on.
async fn read(group: &Group, stream: StreamId, start: u64, count: u32) -> Result<Reading, Error> {
    let window = Window::From { start, count };
    let reading = group.read_with(stream, window, &CheckLater).await?;
    match reading.page.first().map(Commit::index) == Some(Index(start)) {
        true => Ok(reading),
        false => Err(Error::HistoryHidden { floor: reading.stream.indexes().start.0 }),
    }
}

/// Replays one commit, which must come out as the one that was signed.
fn step(
    basis @ (chain, _): (&Chain, Option<&Ledger>),
    ledger: &mut Ledger,
    part: &Part,
    commit: &Commit,
) -> Result<Vec<Claim>, Error> {
    let position = commit.index();
    let replayed = ledger.replay_under(basis, commit.slot(), part.cited_by(commit));
    let (header, hashes) = replayed.map_err(|error| failed(position.0, error))?;
    if header != *commit.header() {
        return Err(failed(position.0, Lie::Head));
    }
    let signed = commit.entry().zip(hashes);
    let claims = signed.map(|(entry, hashes)| entry.claims(chain.group(), header.stream, &hashes));
    Ok(claims.into_iter().flatten().collect())
}

/// Moves `ledger` past `part`. If the state does not come out as signed, the replay says where.
fn skim(chain: &Chain, ledger: &mut Ledger, owed: &mut Owed, part: &Part) -> Result<(), Error> {
    for commit in &part.commits {
        let owing = owed.read(commit.index().0, commit.slot(), &part.jumps);
        owing.map_err(|error| failed(commit.index().0, error))?;
    }
    let Some((last, before)) = part.commits.split_last() else { return Ok(()) };
    let (mut tree, mut state) = (ledger.tip().tree().clone(), ledger.state().clone());
    before.iter().for_each(|commit| tree.push(commit.id()));
    state.skim(
        chain.group(),
        part.commits.iter().filter_map(|it| {
            Some((it.index().0, it.header().time, it.entry()?, part.cited_by(it)))
        }),
    );
    let listed = part
        .commits
        .iter()
        .fold(*ledger.tip().roots(), |roots, it| roots.with(it.slot().changes()));
    let roots = Roots { citation: listed.citation, ..state.roots() };
    *ledger = Tip::after(chain.group(), last.header(), tree, roots)
        .and_then(|tip| Ledger::restore(tip, state))
        .map_err(|fault| failed(last.index().0, ReplayError::from(fault)))?;
    Ok(())
}

fn replay(
    basis: (&Chain, Option<&Ledger>),
    mut ledger: Ledger,
    part: &Part,
) -> Result<AuditProgress, Error> {
    let (mut claims, mut positions) = (Vec::new(), Vec::new());
    let folded = part.commits.iter().try_for_each(|commit| {
        claims.append(&mut step(basis, &mut ledger, part, commit)?);
        positions.resize(claims.len(), commit.index());
        Ok::<_, Error>(())
    });
    if !Claim::all_hold(&claims) {
        let forged = claims.iter().position(|claim| !claim.holds()).unwrap_or_default();
        return Err(failed(positions[forged].0, Lie::Author));
    }
    folded?;
    let withheld = part.commits.iter().filter(|commit| commit.entry().is_none()).count() as u64;
    let (commits, signatures) = (part.commits.len() as u64, claims.len() as u64);
    Ok(AuditProgress { commits, total: commits, signatures, withheld })
}
