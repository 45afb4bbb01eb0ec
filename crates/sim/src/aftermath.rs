//! What must hold at the end of a run although no client has asked for it: each history replays, what
//! is due has expired, replicas are alike in every field, and no upkeep keeps failing.

use std::collections::BTreeSet;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Chain, Class, Content, Ledger, Owed, ReplayError, Setting, Time};
use tokio::time::sleep;

use crate::dice::{ms, seconds};
use crate::operator::Operator;
use crate::settle::{Settled, until};
use crate::{Cast, Rule};

/// Beyond a tenth of the retention. It is what a replica gets to serve again.
const EXPIRY_LATE_S_MAX: Time = 60;

/// A stream's `commits`, from the first, pass an auditor's replay, after that of the group-`wide` one.
pub fn replays(
    chain: &Chain,
    commits: &[Commit],
    wide: Option<&Ledger>,
) -> Settled<Option<Ledger>> {
    let Some(first) = commits.first().map(Commit::header) else { return Ok(None) };
    let (mut ledger, mut owed) =
        (Ledger::start(chain.group(), first.stream, first.tenure), Owed::default());
    let mut step = |commit: &Commit| -> Result<(), ReplayError> {
        let cited = commit.entry().and_then(|it| it.content.cites(ledger.state().jumps()));
        let cited = cited.and_then(|index| commits.get(index as usize));
        ledger.replay_under((chain, wide), commit.slot(), cited.map(|it| it.slot().facts()))?;
        owed.read(commit.index().0, commit.slot(), ledger.state().jumps())
    };
    commits.iter().try_for_each(|commit| {
        let (stream, position) = (first.stream, commit.position());
        step(commit).map_err(|error| {
            (Rule::Fold, format!("{position} of {stream:.6} does not replay: {error}"))
        })
    })?;
    Ok(Some(ledger))
}

/// A stream's `commits`, which were read at `now` or later, show no message that is long overdue.
pub fn has_expired(commits: &[Commit], now: Time) -> Settled {
    let setting = commits.iter().rev().find_map(|commit| match commit.entry()?.content {
        Content::Set(Setting::RetentionS(seconds)) => Some((commit.header().time, seconds)),
        _ => None,
    });
    let Some((set_at, Some(retention_s))) = setting else { return Ok(()) };
    let shown = commits.iter().filter(|it| it.entry().is_some()).map(Commit::header);
    let overdue = shown
        .filter(|it| it.class == Class::Message)
        .find(|it| set_at.max(it.time + retention_s + retention_s / 10) + EXPIRY_LATE_S_MAX < now);
    overdue.map_or(Ok(()), |it| {
        Err((
            Rule::Withheld,
            format!("{} of {:.6} has outlived its retention", it.position, it.stream),
        ))
    })
}

/// However each has come by its state: from the log, a checkpoint or a refill.
pub async fn replicas_are_alike(cast: &Cast) -> Settled {
    for operator in &cast.operators {
        let unlevel =
            || (!is_level(operator)).then(|| format!("{}'s replicas are not level", operator.name));
        until(Rule::Live, seconds(60), ms(7), unlevel).await?;
        let fields = |replica| operator.server(replica).expect("it is level").fields();
        let first = fields(0);
        for replica in operator.replicas().skip(1) {
            for (ours, theirs) in first.iter().zip(&fields(replica)) {
                let mut names = ours.keys().chain(theirs.keys());
                if let Some(name) = names.find(|it| ours.get(*it) != theirs.get(*it)) {
                    let (server, values) = (&operator.name, [ours, theirs].map(|it| it.get(name)));
                    let detail =
                        format!("{server}0 and {server}{replica} differ in {name}: {values:?}");
                    return Err((Rule::OneHistory, detail));
                }
            }
        }
    }
    Ok(())
}

fn is_level(operator: &Operator) -> bool {
    let applied = |replica| {
        let logs = operator.status(replica)?.logs.into_iter();
        logs.map(|it| Some(it.applied_index).filter(|at| *at == it.last_index))
            .collect::<Option<Vec<_>>>()
    };
    let all = BTreeSet::from_iter(operator.replicas().map(applied));
    all.len() == 1 && !all.contains(&None)
}

pub async fn no_duty_fails(cast: &Cast) -> Settled {
    let failing = || {
        let mut statuses =
            cast.replicas().filter_map(|(operator, replica)| operator.status(replica));
        statuses.find_map(|it| Some(format!("{} has {:?}", it.address, it.failing_duties.first()?)))
    };
    // One that has just begun to fail is not listed yet.
    sleep(seconds(20)).await;
    until(Rule::Live, seconds(60), seconds(1), failing).await
}
