//! A head, with the statement that binds the authority to it.

use std::sync::Arc;

use guildhall_protocol::{Head, Signed, Statement};

#[derive(Clone)]
pub(crate) struct SignedHead {
    pub head: Head,
    pub statement: Arc<Signed<Statement>>,
}

impl SignedHead {
    /// The tenure that signed it.
    pub fn tenure(&self) -> u32 {
        self.statement.value.tenure
    }
}
