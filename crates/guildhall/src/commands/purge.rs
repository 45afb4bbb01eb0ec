//! Purging by position, and saying what no purge can take.

use guildhall_client::{Error, LASTING};
use guildhall_protocol::limits::PURGE_RANGES_MAX;
use guildhall_protocol::{Positions, Refusal, Role, StreamId};

use super::saved;
use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::Output;
use crate::visit::Place;

pub async fn positions(account: &mut Account, place: &Place, named: Vec<Positions>) -> Outcome {
    let visit = account.visit_any(place).await?;
    let (purges, head) = (purges(named), visit.state().readable().end - 1);
    if visit.state().member().role == Role::Member {
        return Err(Error::Refused(Refusal::NotAllowed).into());
    }
    let (singles, ranges): (Vec<_>, Vec<_>) = purges.concat().into_iter().partition(is_single);
    let has_first_name = visit.state().settings().namings[0].is_some_and(|it| it.position == 0);
    if visit.stream == visit.group.id().stream() && has_first_name && singles.contains(&(0..1)) {
        let cause = "nothing was purged: position 0 holds the group's name, beside its founder's";
        return Err(Failure::new(Kind::Refused, cause).next("set the group's name again first"));
    }
    // A purge is also the remedy for history that cannot be read.
    let mut lasting = visit.group.first_lasting(visit.stream, singles).await;
    if let Ok(Some(position)) = lasting {
        let cause = format!("nothing was purged: position {position} holds {LASTING}");
        return Err(Failure::new(Kind::Refused, cause).next("leave that position out"));
    }
    for (done, ranges) in purges.into_iter().enumerate() {
        let receipt = match visit.group.purge(visit.stream, ranges).await {
            Err(error) if done > 0 => return Err(Failure::from(error).after_change()),
            Err(error @ Error::PastHead { .. }) => {
                return Err(Failure::from(error).next(format!("name positions up to {head}")));
            }
            Err(Error::Refused(Refusal::NoSuchTarget)) => {
                let cause = "nothing was purged: the stream has no commits at those positions";
                return Err(Failure::new(Kind::Refused, cause).next("there is nothing to do"));
            }
            purged => purged?,
        };
        saved(account.output, "Purged", receipt);
    }
    if lasting.is_ok() {
        lasting = visit.group.first_lasting(visit.stream, ranges).await;
    }
    match lasting {
        Ok(None) => {}
        Ok(Some(position)) => warn_of_lasting(account.output, &[(visit.stream, position)]),
        Err(error) => {
            account.output.warn(format_args!("cannot tell whether any text stays: {error}"))
        }
    }
    Ok(())
}

pub fn warn_of_lasting(output: Output, lasting: &[(StreamId, u64)]) {
    for (stream, position) in lasting.chunk_by(|one, next| one.0 == next.0).map(|it| it[0]) {
        output.warn(format_args!(
            "in {} text stays, first at position {position}: {LASTING}",
            short(stream)
        ));
    }
}

/// What a clean-up could not do, if it could not look at all of the `unseen` streams.
pub fn below_floor(unseen: &[StreamId]) -> Option<String> {
    let (named, more) = unseen.split_at(unseen.len().min(8));
    let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
    let named = Vec::from_iter(named.iter().map(short)).join(", ");
    (!unseen.is_empty()).then(|| format!("read below your floor in {named}{more}"))
}

/// A position by itself also takes a name that is in use, so it is never merged with a range.
fn is_single(range: &Positions) -> bool {
    range.end - range.start == 1
}

/// The ascending, disjoint ranges of each entry. The last positions go first, so that one past the
/// head is refused before anything is done.
fn purges(mut named: Vec<Positions>) -> Vec<Vec<Positions>> {
    named.sort_by_key(|range| (range.start, is_single(range)));
    named.dedup();
    let (mut apart, mut within) = (Vec::<Positions>::new(), Vec::new());
    for range in named {
        match apart.last_mut() {
            Some(last) if is_single(&range) && range.start < last.end => within.push(range),
            Some(last) if !is_single(&range) && !is_single(last) && range.start <= last.end => {
                last.end = last.end.max(range.end);
            }
            _ => apart.push(range),
        }
    }
    apart.rchunks(PURGE_RANGES_MAX).chain(within.rchunks(PURGE_RANGES_MAX)).map(Vec::from).collect()
}

#[test]
fn ranges_are_sorted_and_joined_and_each_single_position_stays_one() {
    let named = vec![9..10, 1..6, 2..3, 6..8, 8..9, 1..2, 9..10];
    assert_eq!(purges(named), [vec![1..8, 8..9, 9..10], vec![1..2, 2..3]]);
}
