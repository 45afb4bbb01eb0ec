//! Shows the authority what it has signed and may have lost. An honest one on old disks then stops the group.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_protocol::{Signed, Statement};

use crate::Group;
use crate::state::heads::SignedHead;

/// Statements that are shown at once.
pub(super) const SHOWN_MAX: usize = 8;

pub(super) type Statements = Vec<Arc<Signed<Statement>>>;

/// Those of `heads` that can still be shown. The latest come first, since a rollback takes those.
pub(super) fn statements_of<'a>(heads: impl Iterator<Item = &'a SignedHead>) -> Statements {
    let mut all =
        Vec::from_iter(heads.filter(|it| it.is_provable()).map(|it| it.statement.clone()));
    all.sort_by_key(|it| Reverse(it.value.time));
    let mut seen = HashSet::new();
    all.retain(|it| seen.insert(Arc::as_ptr(it)));
    all
}

impl Group {
    /// Only the present tenure can have lost any.
    pub(super) async fn show(&self, mut statements: Statements) {
        let Some((tenure, link)) = self.location() else { return };
        statements.retain(|it| it.value.tenure == tenure.number);
        let shown = statements.into_iter().take(SHOWN_MAX).map(Arc::unwrap_or_clone);
        join_all(Vec::from_iter(shown.map(|it| self.clone().witness(link.clone(), Some(it)))))
            .await;
    }
}
