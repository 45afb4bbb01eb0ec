//! Keeping a leave that had no answer from undoing a later join.

use guildhall_protocol::{Content, InviteLink};

use crate::ask::LIFETIME_S;
use crate::error::refused;
use crate::record::Outgoing;
use crate::{Error, Group};

impl Group {
    /// A join that finds the user a member ends no turn. In the group the mark that it leaves outdates
    /// a leave with the usual lifetime. Any other goes first.
    pub(crate) async fn end_late_leaves(&self, link: &InviteLink) -> Result<(), Error> {
        let (wide, mut late) = (self.id().stream(), self.writes().record.all().to_vec());
        late.retain(|it| {
            let is_joined = it.stream == wide || link.doors().iter().any(|to| to.0 == it.stream);
            is_joined && it.unanswered.is_some() && it.meant() == Some(&Content::Leave)
        });
        for item in late {
            let (snapshot, Some(leave)) = (self.snapshot().await, &item.addressed) else {
                continue;
            };
            let may_land = match &snapshot {
                Ok(it) => {
                    let marked_s = if item.stream == wide { LIFETIME_S + 1 } else { 0 };
                    it.time().saturating_add(marked_s) <= leave.entry.deadline
                        && it.stream(item.stream).is_some()
                }
                Err(Error::NotMember) => false,
                Err(error) => return Err(error.clone()),
            };
            if may_land {
                let verdicts = self.submit(vec![leave.clone()]).await.map_err(Error::cause)?;
                if let Some(refusal) = verdicts.results()[0].err().filter(|it| !it.is_final()) {
                    return Err(refused(leave, refusal));
                }
            }
            self.writes().record.change(&item, Outgoing::unsign);
        }
        Ok(())
    }
}
