//! Records this server's [runs](guildhall_tenure::runs) with its named witness, and other servers' here.
//!
//! A run is recorded by its last [tick](guildhall_machine::Ticks). One is recorded at each [start](crate::starts).
//! The first log's leader then does so every 10 s.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use futures::future::join_all;
use guildhall_flow::{RETRY_MAX, SWEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::Lane;
use guildhall_machine::{Command, Group, Outcome, Part, Witnesses, process_of};
use guildhall_protocol::limits::WITNESSED_RUNS_MAX;
use guildhall_protocol::{Hint, Problem, PublicKey, Signed, Tick};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, Shard, bad_request};
use guildhall_tenure::runs::{Event, Recording, Step};
use tokio::time::{Instant, sleep, timeout};

use crate::Authority;
use crate::peers::Peer;
use crate::rollback::{
    WITNESS_WAIT, hold_if_lost, last_tick, mark_earlier_hold, signed_tick, tick,
};

/// Commits and records the ticks of a new `run`, for as long as the server serves a group and has a witness,
/// is a standby, or is a witness that has one. A copy of it that is held signs none until it is given work, and
/// then only [provisional](Tick::run_name) ones.
pub async fn keep_ticking(authority: &Authority, run: &OnceLock<u64>) {
    let replica = &authority.replica;
    let own = replica.config.key.public();
    let is_witnessed = |group: &Group| {
        let has_other = authority.has_run_witnesses() || group.tenure.standby().is_some();
        group.tenure.governs() && (has_other || group.homes.largest().any(|home| home != own))
            || group.tenure.following.as_ref().is_some_and(|it| !it.went_back)
    };
    let has_witnessed = |shard: &Shard| {
        let (view, census) = shard.state.census();
        let others = [Part::Home, Part::Standby, Part::Counterpart].map(|part| census.all(part));
        let may_have = authority.has_run_witnesses()
            || others.into_iter().flatten().any(|server| server != own)
            || !census.unsettled.is_empty();
        may_have && view.groups.values().any(|it| is_witnessed(it))
    };
    while mark_earlier_hold(replica).await.is_err() {
        sleep(RETRY_MAX).await;
    }
    loop {
        // A silent witness must not make the others' ticks rarer.
        let next = Instant::now() + SWEEP_PERIOD;
        // What a held server signs could be a mere copy's, unless others still call it.
        let first = replica.shards[0].view();
        let has_runs =
            authority.has_run_witnesses() && (!first.ticks.is_held() || first.leases.has_words());
        drop(first);
        if has_runs || replica.shards.iter().any(has_witnessed) {
            let run = *run.get_or_init(|| replica.host.random.below(u64::MAX));
            let last = || last_tick(replica, run);
            let before = last();
            authority.record(run).await;
            // Homes keep ticks too, so a silent witness stops none.
            if last() == before {
                let _ = tick(replica, run).await;
            }
        }
        tokio::time::sleep_until(next).await;
    }
}

impl Authority {
    /// Those that the log lists, and the one that the operator names, who knows its addresses best.
    fn run_witnesses(&self) -> (Witnesses, Option<Hint>) {
        (self.replica.shards[0].view().witnesses.clone(), self.named_witness())
    }

    pub(crate) fn all_run_witnesses(&self) -> Vec<Hint> {
        let (mut all, named) = self.run_witnesses();
        all.extend(named.map(|it| (it.server, it)));
        all.values().cloned().collect()
    }

    /// Whether this server's runs are recorded, so that a start depends on no home.
    pub(crate) fn has_named_witness(&self) -> bool {
        self.run_witnesses().1.is_some()
    }

    /// The same, counting one that it has ceased to name and that must still hear of that.
    pub(crate) fn has_run_witnesses(&self) -> bool {
        self.has_named_witness() || !self.replica.shards[0].view().witnesses.is_empty()
    }

    /// Commits a tick of `run`, and has the witnesses store it. `None` if one has not, or the log failed.
    pub(crate) async fn record(&self, run: u64) -> Option<()> {
        let (first, (mut listed, named)) = (&self.replica.shards[0], self.run_witnesses());
        let mut hints = listed.clone();
        hints.extend(named.iter().map(|it| (it.server, it.clone())));
        // A named one that has moved is listed anew, since it is called there once it is a former one.
        let keys = listed.values().filter(|it| hints[&it.server] == **it).map(|it| it.server);
        let mut recording = Recording::new(&BTreeSet::from_iter(keys), named.map(|it| it.server));
        while let Some(step) = recording.poll() {
            let answer = match step {
                Step::Ask(witness) => self.exchange(&hints[witness], None).await,
                Step::Record(witness) => {
                    self.exchange(&hints[witness], Some(signed_tick(&self.replica, run)?)).await
                }
                Step::Begin => Some(tick(&self.replica, run).await.ok()?),
                Step::List(keys) => {
                    let new = Witnesses::from_iter(keys.iter().map(|it| (*it, hints[it].clone())));
                    Some(
                        self.list_witnesses(std::mem::replace(&mut listed, new.clone()), new)
                            .await?,
                    )
                }
            };
            recording.handle(match answer {
                None => Event::Silent,
                // Until it serves a group again, a held server may be a mere copy.
                Some(()) if first.view().ticks.is_held() => Event::Held,
                Some(()) => Event::Done,
            });
        }
        recording.has_all_answers().then_some(())
    }

    /// Has the witness store a tick from after a release, a word or a loss, so that disks from before that show.
    pub(crate) fn record_now(self: &Arc<Self>) {
        let (authority, process) = (self.clone(), process_of(&self.replica.shards[0].state.salt()));
        if self.has_run_witnesses() {
            let run = u64::from_le_bytes(process);
            self.replica.spawn(async move { _ = authority.record(run).await });
        }
    }

    async fn list_witnesses(&self, old: Witnesses, new: Witnesses) -> Option<()> {
        let outcome = self.replica.shards[0].propose(&Command::ListWitnesses { old, new }).await;
        matches!(outcome, Ok(Outcome::Done)).then_some(())
    }

    /// Has `witness` store `tick`, and holds all groups if it has one that the log has lost.
    async fn exchange(&self, witness: &Hint, tick: Option<Signed<Tick>>) -> Option<()> {
        let rank = tick.as_ref().map(|it| it.value.rank());
        let kept = self.recorded_ticks(witness, tick).await;
        // It keeps only the latest runs, and fellows that start together draw one each.
        let has_it = |kept: &Vec<Signed<Tick>>| kept.iter().map(|it| it.value.rank()).max() >= rank;
        let kept = kept.filter(has_it);
        match kept {
            Some(_) => self.start.silent.lock().remove(&witness.server),
            None => self.start.silent.lock().insert(witness.server),
        };
        hold_if_lost(&self.replica, kept?).await
    }

    /// What `witness` has of this server's runs, once it has stored `tick`. Their signatures are unchecked.
    pub(crate) async fn recorded_ticks(
        &self,
        witness: &Hint,
        tick: Option<Signed<Tick>>,
    ) -> Option<Vec<Signed<Tick>>> {
        let (peer, request) = (Peer::new(&self.replica, witness), PeerRequest::Runs { tick });
        match peer.ask(&request, Lane::Live, WAIT_LIMIT).await? {
            PeerFrame::Runs(ticks) if ticks.len() <= WITNESSED_RUNS_MAX => Some(ticks),
            _ => None,
        }
    }

    /// The witness's end. It answers during its own start, or two that name each other would never serve.
    pub(crate) async fn keep_run(
        &self,
        caller: PublicKey,
        tick: Option<Signed<Tick>>,
    ) -> Answer<PeerFrame> {
        let (first, _ticket) =
            (&self.replica.shards[0], self.replica.admission.admit(vec![Load::Errands])?);
        match tick {
            Some(tick) if tick.value.server != caller || !tick.claim(caller).holds() => {
                return Err(bad_request("not the caller's tick"));
            }
            Some(tick) if first.view().ticks.witnessed.has_room_for(&caller) => {
                first.propose(&Command::Witnessed(vec![tick])).await?;
                self.namings.note(caller, true);
            }
            Some(_) => return Err(Problem::Full.into()),
            None => first.log.confirm().await?,
        }
        Ok(PeerFrame::Runs(first.view().ticks.witnessed.of(&caller).to_vec()))
    }

    /// The witness without whose answer this replica serves no group.
    pub fn awaited_witness(&self) -> Option<Hint> {
        self.silent_witnesses().into_iter().next().filter(|_| !self.has_started())
    }

    /// Those that the next start of all replicas would wait for, although the operator names another.
    pub fn silent_former_witnesses(&self) -> Vec<PublicKey> {
        let named = self.named_witness().map(|it| it.server);
        let silent = self.silent_witnesses().into_iter().map(|it| it.server);
        silent.filter(|it| Some(*it) != named).collect()
    }

    fn silent_witnesses(&self) -> Vec<Hint> {
        let (mut all, silent) = (self.all_run_witnesses(), self.start.silent.lock());
        all.retain(|it| silent.contains(&it.server));
        all
    }

    /// Takes the operator's word that no disk has gone back, as far as a silent witness could show.
    /// A former one is never waited for again.
    pub(crate) async fn give_up_witnesses(&self) -> Result<(), Problem> {
        let (listed, named) = self.run_witnesses();
        let (mut new, all) = (listed.clone(), self.all_run_witnesses());
        // Whichever answers is heeded.
        let hear = async |hint: &Hint| {
            let is_named = named.as_ref() == Some(hint);
            let limit = if is_named { WITNESS_WAIT } else { WAIT_LIMIT };
            let has_answered =
                matches!(timeout(limit, self.exchange(hint, None)).await, Ok(Some(())));
            if has_answered {
                self.compare_keys(hint).await;
            }
            (!has_answered && !is_named).then_some(hint.server)
        };
        for silent in join_all(all.iter().map(hear)).await.into_iter().flatten() {
            new.remove(&silent);
        }
        if new != listed {
            self.list_witnesses(listed, new).await.ok_or(Problem::Unavailable)?;
        }
        self.waive_start().await
    }
}
