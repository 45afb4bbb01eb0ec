//! A head, with the statement that binds the authority to it.

use std::sync::Arc;

use guildhall_protocol::{Head, Signed, Statement};

#[derive(Clone)]
pub(crate) struct SignedHead {
    pub head: Head,
    pub statement: Arc<Signed<Statement>>,
}

impl SignedHead {
    /// Whether a tenure of `chain` signed it, with no loss since.
    pub fn is_since_last_loss(&self, chain: &guildhall_protocol::Chain) -> bool {
        chain.tenure(self.tenure()).is_some_and(|it| chain.continues(it.record))
            && guildhall_protocol::verify::check_statement(chain, &self.statement).is_ok()
    }

    /// The tenure that signed it.
    pub fn tenure(&self) -> u32 {
        self.statement.value.tenure
    }

    /// Whether it answers a write of this client. Only the user decides how many of those there are.
    pub fn is_receipt(&self) -> bool {
        self.is_provable() && !self.statement.value.heads.contains(&self.head)
    }

    /// Whether its statement can still be shown to others, unlike one that was [`abridged`].
    pub fn is_provable(&self) -> bool {
        let Statement { heads, verdicts, .. } = &self.statement.value;
        !heads.is_empty() || !verdicts.is_empty()
    }
}

/// Who made `statement` and when, without what it said. Its signature no longer holds.
pub(crate) fn abridged(statement: &Signed<Statement>) -> Arc<Signed<Statement>> {
    let (heads, verdicts, extensions) = Default::default();
    let value = Statement { heads, verdicts, extensions, ..statement.value };
    Arc::new(Signed { value, signature: statement.signature })
}
