//! Wake-ups. A device says where each of its streams stands, and gets one empty push at the first news.
//! It then asks again, and fetches. The first log holds who sleeps, and its leader watches for them all.

mod waker;
mod watch;

use std::sync::Arc;

use guildhall_machine::{Command, Outcome, SleepStep, Sleeper, View, Watched};
use guildhall_protocol::{ByUser, Frame, Problem, PublicKey, Signed, WakeUp, Watch};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, check_supported};

use crate::{PushService, Server};

/// Whether the user's key of that `number` may still learn when their groups have news.
fn check_key(
    view: &View,
    (user, number): (PublicKey, u32),
    home: PublicKey,
) -> Result<(), Problem> {
    view.check_user(user)?;
    match view.vaults.rows().get(&user).and_then(|it| it.change_at(home)) {
        Some(change) if change.number > number => Err(Problem::replaced_key()),
        Some(change) if change.has_left => Err(Problem::NotRegistered),
        _ => view.accounts.has(&user).then_some(()).ok_or(Problem::NotRegistered),
    }
}

impl Server {
    /// Lets devices ask to be woken through `service`. Only the first call counts.
    pub fn wake_by(&self, service: Arc<dyn PushService>) {
        if self.push.set(service.clone()).is_ok() {
            let (replica, home, authority) =
                (self.replica.clone(), self.home.clone(), self.authority.clone());
            self.replica.spawn(waker::run(watch::Watcher { replica, home, authority }, service));
        }
    }

    pub(crate) fn push_service(&self) -> Answer<&Arc<dyn PushService>> {
        check_supported(self.replica.config.command_set >= Sleeper::COMMAND_SET)?;
        Ok(self.push.get().ok_or(Problem::NotAllowed)?)
    }

    pub(crate) async fn begin_sleep(&self, signed: Signed<WakeUp>) -> Answer<Frame> {
        let (service, first) = (self.push_service()?, &self.replica.shards[0]);
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let (mut claims, key_number) = (signed.claims(), signed.value.keys().number);
        let WakeUp { user, home, endpoint, watches: asked, .. } = signed.value;
        self.check_signed(home, std::mem::take(&mut claims)).await?;
        let view = first.confirmed_view().await?;
        check_key(&view, (user, key_number), home)?;
        let is_asleep = view.sleepers_of(user).iter().any(|it| it.endpoint == endpoint);
        drop(view);
        if asked.is_empty() && !is_asleep {
            return Ok(Frame::Done);
        } else if !asked.is_empty() {
            service.admits(&endpoint).then_some(()).ok_or(Problem::NotAllowed)?;
            self.replica.memory.check_sleeper()?;
        }
        let mut watches = Vec::new();
        for watch in asked {
            let chain = self.chain_for(&watch).await?;
            let tenure = chain.tenure(watch.heads.value.tenure).ok_or(Problem::UnknownGroup)?;
            claims.extend(watch.claim(&chain));
            let (group, record, heads) = (chain.group(), tenure.record, watch.followed());
            let Watch { streams, offers, .. } = watch;
            watches.push(Watched { group, record, heads, streams, offers });
        }
        self.check_signed(home, claims).await?;
        if !first.switch_on(Sleeper::COMMAND_SET).await? {
            check_supported(first.log.membership().command_set() >= Sleeper::COMMAND_SET)?;
            // Every replica had it when it last answered.
            return Err(Problem::Unavailable.into());
        }
        let (id, since) = (self.replica.host.random.below(u64::MAX), first.log.now());
        let sleeper = Sleeper { user, endpoint, key_number, id, since, watches };
        let command = Command::Sleep(SleepStep::Begin(sleeper));
        let bytes = COMMAND_BYTES + command.encode().len();
        let _booking = self.replica.space.book(Floor::Additions, bytes).await?;
        match first.propose(&command).await? {
            Outcome::Done => Ok(Frame::Done),
            _ => Err(Problem::NotRegistered.into()),
        }
    }

    async fn chain_for(&self, watch: &Watch) -> Answer<Arc<guildhall_protocol::Chain>> {
        let group = watch.ask.group;
        let chain = || self.replica.known(group).map(|it| it.chain.clone());
        if chain().is_none_or(|it| watch.claim(&it).is_none()) {
            self.replica.shard(group).log.confirm().await?;
        }
        Ok(chain().ok_or(Problem::UnknownGroup)?)
    }
}
