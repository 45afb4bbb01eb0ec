//! The front door, in the runs that have it: previews, passes, lasting invites and timeouts.

use guildhall_client::Error;
use guildhall_protocol::{Content, Rule};

use crate::Cast;
use crate::actions::Action;
use crate::cast::{Guild, KEEPERS, NO_TAIL};
use crate::record::Seen;

impl Cast {
    /// In a run that has the front door, previews begin allowed.
    pub async fn open_door(&self, guild: &Guild) -> Result<(), Error> {
        if self.stage.plan.actions.iter().any(|(action, _)| matches!(action, Action::Knock)) {
            let owner = &guild.handles[0];
            let allowed = owner.sign(guild.id.stream(), Rule::Previewed(true).into()).await?;
            self.stage.record.submit(owner, &[allowed]).await?;
        }
        Ok(())
    }

    /// What a keeper does about it. Only the owner's are all allowed.
    pub fn door_change(&self, guild: &Guild) -> Content {
        let dice = &self.stage.dice;
        let user = self.users[KEEPERS + dice.index(self.users.len() - KEEPERS)].client.user();
        match dice.index(4) {
            0 => Rule::Previewed(dice.one_in(2)).into(),
            1 => Content::KeepInvite { key: guild.link.doors()[0].1, is_lasting: dice.one_in(2) },
            _ => Content::Timeout { user, for_s: dice.pick(&[0, 2, 5, 600]) },
        }
    }

    /// `user` looks at the group, or shows a pass. Few passes differ, so many are shown twice, or late.
    pub async fn knock(&self, guild: &Guild, user: usize) -> Result<(), Error> {
        let (stage, handle) = (&self.stage, &guild.handles[user]);
        let until = (stage.time() / 8 + stage.dice.pick(&[0, 1, 1])) * 8;
        let pass = guild.link.pass_for(handle.client().user(), until).expect("it is no pass");
        let began = stage.record.tick();
        if stage.dice.one_in(3) {
            let link = stage.dice.pick(&[&pass, &guild.link]);
            stage.record.see(handle, began, Seen::Preview(handle.client().preview(link).await?));
            stage.record.count("door: a preview");
            return Ok(());
        }
        if user >= KEEPERS && stage.dice.one_in(2) {
            stage
                .record
                .submit(handle, &[handle.sign(guild.id.stream(), Content::Leave).await?])
                .await?;
        }
        let (began, joined) = (stage.record.tick(), handle.join(&pass, &NO_TAIL).await);
        if matches!(joined, Err(Error::Refused(guildhall_protocol::Refusal::PassInvalid))) {
            stage.record.count("door: a pass is refused");
        }
        stage.record.see(handle, began, Seen::Snapshot(joined?.snapshot().streams().to_vec()));
        Ok(())
    }
}
