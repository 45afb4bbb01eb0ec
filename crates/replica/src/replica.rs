//! A running replica: the parts that its home and its authority share.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::{join, join_all, try_join_all};
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::Host;
use guildhall_machine::{Cause, Caused, Group, TenureId, Write};
use guildhall_protocol::{Card, GroupId, Hint, Problem, Quota, Signed, Time};
use guildhall_serving::{Load, Notice, Serving};
use guildhall_tail::Trunks;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{broadcast, watch};

use crate::allowances::Place;
use crate::disk::Volumes;
use crate::fitness::Finding;
use crate::memory::Memory;
use crate::open::{open_shard, open_store, survey};
use crate::quotas::{QuotaBooking, Retraction, Terms};
use crate::shard::Shard;
use crate::space::Space;
use crate::unfiled::Unfiled;
use crate::{Config, Lineup, OpenError};

/// A home that falls further behind than this looks at all its groups again.
const NOTICES_MAX: usize = 1024;

/// See the module.
pub struct Replica {
    pub serving: Arc<Serving>,
    pub config: Arc<Config>,
    policy: RwLock<Arc<Config>>,
    pub shards: Vec<Shard>,
    /// Of the first log's checkpoint, at the start.
    pub opened_format: u8,
    pub space: Space,
    pub memory: Memory,
    pub(crate) fitness: Mutex<Finding>,
    /// Those that homes have opened to this replica.
    pub trunks: Trunks,
    pub(crate) unfiled: RwLock<Unfiled>,
    pub notices: broadcast::Sender<Notice>,
    card: watch::Sender<Signed<Card>>,
}

impl Deref for Replica {
    type Target = Serving;

    fn deref(&self) -> &Serving {
        &self.serving
    }
}

/// The server's key, and where users can call it now.
fn public_hint(policy: &Config, lineup: &Lineup) -> Hint {
    match policy.is_called_directly() {
        true => Hint { addresses: lineup.public_addresses(&policy.addresses), ..policy.hint() },
        false => policy.hint(),
    }
}

fn sign_card(config: &Config, hint: Hint, serial: u64) -> Signed<Card> {
    let (name, web) = (config.name.clone(), config.web.clone());
    config.key.sign(Card { hint, serial, name, web, extensions: <_>::default() })
}

impl Replica {
    /// Lets in a request's entries, whose signatures hold, by their authors' quotas. `at` has the group's time.
    pub fn book_quotas(
        &self,
        at: (&Group, Time),
        writes: &[Write],
        retractions: &[Option<Retraction>],
    ) -> Result<QuotaBooking<'_>, Problem> {
        let shard = self.shard(at.0.id().group);
        let (quotas, memory_bytes) = (self.policy.read().quotas, self.memory.least_bytes());
        let terms = Terms { quotas, memory_bytes, view: &shard.view(), now: shard.log.now(), at };
        if quotas.newcomer_s > 0 {
            self.memory.check_newcomers(at, writes, |user| terms.is_newcomer(user))?;
        }
        shard.state.authors.book(&terms, writes, retractions).map_err(|quota| {
            let is_circles = matches!(quota, Quota::Circles { .. });
            self.admission.note_refusal(if is_circles {
                Load::MemberCircles
            } else {
                Load::MemberBytes
            });
            Problem::OverQuota(quota)
        })
    }

    /// Lets in what the authority is to commit on someone's behalf: by their
    /// [allowance](crate::allowances), or else by their quota. `number` is that of a new key.
    pub fn book_caused(
        &self,
        at: (&Group, Time),
        caused: Caused,
        number: Option<u32>,
    ) -> Result<(Place<'_>, Option<QuotaBooking<'_>>), Problem> {
        let (group, user) = caused.charge.0;
        let (shard, quotas) = (self.shard(group), self.policy.read().quotas);
        let (view, now) = (&shard.view(), shard.log.now());
        let place = shard.state.allowances.book(&caused, number, now);
        let Some(retry_after_s) = place.wait_s else { return Ok((place, None)) };
        let terms = Terms { quotas, memory_bytes: self.memory.least_bytes(), view, now, at };
        // Nobody can ban one who is banned already, so they must not be able to fill the stream.
        let is_outsiders = caused.cause == Cause::Key && at.0.member(&user).is_none();
        let has_quota =
            caused.cause != Cause::Card && !is_outsiders && view.check_member(group, user).is_ok();
        if has_quota && let Ok(booking) = shard.state.authors.book_charge(&terms, caused.charge) {
            return Ok((place, Some(booking)));
        }
        self.admission.note_refusal(Load::MemberBytes);
        Err(Problem::OverQuota(Quota::Bytes { retry_after_s }))
    }

    /// The latest settings, for whatever may change while it runs: who is allowed what.
    pub fn policy(&self) -> Arc<Config> {
        self.policy.read().clone()
    }

    /// Replaces those. `config` has the same key.
    pub fn set_policy(&self, config: Config) {
        *self.policy.write() = Arc::new(config);
        self.renew_card();
    }

    /// Signs a new card, if the public addresses have changed.
    pub fn renew_card(&self) {
        self.card.send_if_modified(|card| {
            let policy = self.policy();
            let hint = public_hint(&policy, &self.config.lineup());
            let has_moved = card.value.hint != hint;
            if has_moved {
                let now_ms = u64::from(self.shards[0].log.now()) * 1000;
                *card = sign_card(&policy, hint, (card.value.serial + 1).max(now_ms));
            }
            has_moved
        });
    }

    /// Whether it was started on an earlier release's files. A young log has no checkpoint to say so.
    pub fn is_just_upgraded(&self) -> bool {
        self.opened_format < guildhall_machine::FORMAT
            || self.shards[0].state.has_earlier_commands.load(Ordering::Relaxed)
    }

    /// Tells each of the group's homes that has a trunk here which server `id` is about to hand to.
    pub fn announce(&self, id: TenureId, successor: &Signed<Card>) {
        if let Some(group) = self.shard(id.group).view().groups.get(&id) {
            let has_members = |home: &_| group.homes.members_at(home) > 0;
            self.trunks.announce((id.group, id.number), successor, has_members);
            let members = group.homes.members_at(&self.config.key.public());
            if members > 0 {
                let successor = Box::new(successor.clone());
                let _ = self.notices.send(Notice::Successor { tenure: id, successor, members });
            }
        }
    }

    /// Opens the data. If damage makes the opening wait, `report` is told in words.
    pub async fn open(
        host: Host,
        config: Config,
        report: impl Fn(String),
    ) -> Result<Arc<Self>, OpenError> {
        config.check(&host)?;
        if !sign_card(&config, config.hint(), 0).is_valid() {
            return Err(OpenError::Config("the server's name or web address is too long".into()));
        }
        let serving = Serving::new(host.clone());
        let config = Arc::new(Config { placement: config.placement.unopened(), ..config });
        let surveys = survey(&host, &config).await?;
        let (disk, shared) = (host.disk.clone(), config.clone());
        let volumes = host.threads.blocking(move || Volumes::open(disk, &shared)).await;
        let volumes = Arc::new(volumes.map_err(OpenError::Space)?);
        // One store may show that all are outdated, and a log that is open changes its own.
        let open = |survey| open_store(&host, &config, &volumes, survey, &report);
        let stores = try_join_all(surveys.into_iter().map(open)).await?;
        let opened_format = stores[0].format();
        let open = |store| open_shard(&host, &config, store, &serving.fanout, &report);
        let shards = try_join_all(stores.into_iter().map(open)).await?;
        config.note_members(&shards);
        let card = sign_card(&config, public_hint(&config, &config.lineup()), 0);
        let (measured, noting) = (shards.clone(), serving.admission.clone());
        let space = host.threads.blocking(move || Space::new(volumes, measured, noting)).await;
        let space = space.map_err(OpenError::Space)?;
        let states = shards.iter().map(|shard| shard.state.clone()).collect();
        let memory = Memory::new(states, serving.admission.clone());
        memory.recall_inheritance().await;
        let replica = Arc::new(Self {
            space,
            memory,
            serving,
            policy: RwLock::new(config.clone()),
            config,
            shards,
            opened_format,
            fitness: Mutex::default(),
            trunks: Trunks::default(),
            unfiled: RwLock::default(),
            notices: broadcast::Sender::new(NOTICES_MAX),
            card: watch::Sender::new(card),
        });
        replica.start_tasks();
        replica.spawn(replica.clone().watch_fitness());
        replica.spawn(replica.clone().follow_membership());
        replica.spawn(replica.clone().spread_plan());
        let shared = replica.clone();
        replica.spawn(async move { shared.space.keep_measuring().await });
        let shared = replica.clone();
        replica.spawn(async move { shared.space.keep_weighing().await });
        let shared = replica.clone();
        replica.spawn(async move { shared.memory.settle_inheritance(&shared.shards).await });
        for shard in replica.shards.clone() {
            replica.spawn(shard.clone().remove_stop_marks());
            replica.spawn(crate::fatal_copies::give_up_fatal_copies(shard.clone()));
            let shared = replica.clone();
            replica.spawn(async move { shared.memory.keep_freeing(&shard).await });
        }
        let shared = replica.clone();
        replica.spawn(async move {
            let Self { space, memory, .. } = &*shared;
            shared
                .for_each_fellow(|peer| join(space.keep_exchanging(peer), memory.introduce(peer)))
                .await
        });
        Ok(replica)
    }

    /// Ends all tasks, and closes the logs.
    pub async fn stop(&self) {
        self.end_tasks();
        join_all(self.shards.iter().map(Shard::stop)).await;
    }

    pub fn shard(&self, group: GroupId) -> &Shard {
        &self.shards[self.config.log_of(group)]
    }

    pub fn card(&self) -> Signed<Card> {
        self.card.borrow().clone()
    }

    /// The server's key and present public addresses.
    pub fn hint(&self) -> Hint {
        self.card.borrow().value.hint.clone()
    }

    /// Returns at the next change of the card, or of the lineup.
    pub fn addresses_changed(&self) -> impl Future<Output = ()> + use<> {
        let (mut cards, lineup) = (self.card.subscribe(), self.config.lineup_changed());
        async move {
            tokio::select! {
                biased;
                _ = cards.changed() => {}
                () = lineup => {}
            }
        }
    }

    /// The agreed time of this start is the card's serial, so new addresses replace old ones. While
    /// that time waits for the operator it may be a backup's, and before an earlier start's.
    pub async fn date_card(&self) {
        let log = &self.shards[0].log;
        loop {
            let is_confirmed = log.unconfirmed_time().is_none();
            // The local clock orders two starts within one second, and can add no more than that.
            let (agreed_ms, wall) = (u64::from(log.now()) * 1000, self.host.clock.wall());
            let serial = (wall.as_millis() as u64).clamp(agreed_ms, agreed_ms + 999);
            self.card.send_modify(|card| {
                *card = sign_card(&self.policy(), card.value.hint.clone(), serial)
            });
            if is_confirmed {
                return;
            }
            while log.unconfirmed_time().is_some() {
                tokio::time::sleep(UPKEEP_PERIOD).await;
            }
        }
    }
}
