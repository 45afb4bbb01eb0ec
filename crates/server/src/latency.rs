//! How long users' requests take at this process.

use std::sync::LazyLock;

use guildhall_protocol::{Operation, Request};
use metrics::Histogram;

/// Looked up once, so that a request pays only for its sample.
static HISTOGRAMS: LazyLock<[Histogram; 4]> = LazyLock::new(|| {
    ["join", "open", "write", "page"]
        .map(|kind| metrics::histogram!("guildhall_request_duration_seconds", "kind" => kind))
});

/// Where the time until the answer to `request` goes, if it is of a kind that a member waits for.
pub(crate) fn histogram(request: &Request) -> Option<&'static Histogram> {
    let [join, open, write, page] = &*HISTOGRAMS;
    match request.ask().map(|ask| &ask.value.operation) {
        Some(Operation::Open(opening)) => Some(if opening.joins.is_empty() { open } else { join }),
        Some(Operation::Read(_) | Operation::List { .. } | Operation::Members { .. }) => Some(page),
        _ => request.submit().map(|_| write),
    }
}
