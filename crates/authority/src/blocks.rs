//! Where the operator's blocks meet a reader. The log itself takes no blocked write.

use guildhall_protocol::{Ask, Open, Operation, Problem, PublicKey};

use crate::{ConfirmedCut, LocalTenure};

impl LocalTenure {
    /// Fails if the group or `user` is blocked.
    pub(crate) fn check_blocks(&self, user: PublicKey) -> Result<(), Problem> {
        self.shard().view().check_member(self.id.group, user)
    }

    /// The owner still reads, with no tail. They need that to hand the group away, which gives them
    /// all of it anyway.
    pub(crate) fn check_reader(&self, cut: &ConfirmedCut, ask: &Ask) -> Result<(), Problem> {
        let has_tail = matches!(ask.operation, Operation::Open(Open { tail: Some(_), .. }));
        match ask.user == cut.group.tenure.chain.owner() && !has_tail {
            true => Ok(()),
            false => self.check_blocks(ask.user),
        }
    }
}
