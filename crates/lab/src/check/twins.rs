//! Gate 9 for twin runs: observers must get the same answers with and without hidden circles.

use std::collections::BTreeMap;

use guildhall_judge::{Rule, Verdict};

use crate::record::Observation;

/// How much text is shown on each side of a difference.
const CONTEXT_CHARS: usize = 80;

/// Compares what observers saw in runs A and B, and hidden with absent streams within each.
pub fn compare_twins(a: &[Observation], b: &[Observation]) -> Verdict {
    let mut verdict = Verdict::default();
    let mut compare = |request: &str, between: &str, difference: Option<String>| {
        let describe =
            || format!("{request}: {between} {}", difference.clone().unwrap_or_default());
        verdict.count(Rule::Hidden, difference.is_none(), describe);
    };
    let mut pairs = BTreeMap::<&str, [Option<&Observation>; 2]>::new();
    for (side, observations) in [a, b].into_iter().enumerate() {
        for one in observations {
            pairs.entry(&one.request).or_default()[side] = Some(one);
            if let Some(absent) = &one.absent {
                compare(&one.request, "a hidden and an absent stream", difference(one, absent));
            }
        }
    }
    for (request, pair) in pairs {
        let difference = match pair {
            [Some(a), Some(b)] => difference(a, b),
            _ => Some("differ: only one made the request".into()),
        };
        compare(request, "runs A and B", difference);
    }
    verdict
}

fn difference(a: &Observation, b: &Observation) -> Option<String> {
    let count = |seen: &Observation, kind| seen.statuses.iter().filter(|one| *one == kind).count();
    let mut kinds = a.statuses.iter().chain(&b.statuses);
    if kinds.any(|kind| count(a, kind).abs_diff(count(b, kind)) > 1) {
        return Some(format!("differ: the statuses {:?} and {:?}", a.statuses, b.statuses));
    }
    let (a, b) = (a.frames.join("\n"), b.frames.join("\n"));
    let same = a.chars().zip(b.chars()).take_while(|(left, right)| left == right).count();
    let around = |text: &str| {
        String::from_iter(
            text.chars().skip(same.saturating_sub(CONTEXT_CHARS)).take(2 * CONTEXT_CHARS),
        )
    };
    (a != b).then(|| format!("differ: {:?} and {:?}", around(&a), around(&b)))
}
