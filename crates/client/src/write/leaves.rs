//! Keeping a leave that had no answer from undoing a later join.

use guildhall_protocol::{Content, InviteLink};

use crate::error::refused;
use crate::record::Outgoing;
use crate::{Error, Group};

impl Group {
    /// A join that finds the user a member ends no turn, so such a leave could still land after it.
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
            let member = match &snapshot {
                Ok(it) if it.time() <= leave.entry.deadline => {
                    it.stream(item.stream).map(|it| it.member())
                }
                Ok(_) | Err(Error::NotMember) => None,
                Err(error) => return Err(error.clone()),
            };
            match member {
                Some(member) if item.stream == wide => {
                    match self.write(wide, Content::SetHome(member.profile.home)).await {
                        Ok(_) | Err(Error::NotMember) => {}
                        Err(error) => return Err(error.cause()),
                    }
                }
                // In a circle nothing else ends a turn, so the leave goes first.
                Some(_) => {
                    let verdicts = self.submit(vec![leave.clone()]).await.map_err(Error::cause)?;
                    if let Some(refusal) = verdicts.results()[0].err().filter(|it| !it.is_final()) {
                        return Err(refused(leave, refusal));
                    }
                }
                None => {}
            }
            self.writes().record.change(&item, Outgoing::unsign);
        }
        Ok(())
    }
}
