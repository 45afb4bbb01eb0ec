//! The rounds of a run in which the sites are split, and the owner gives orders on both sides. Servers are
//! struck in the middle of those, and at times the link comes back there.

use std::sync::Arc;

use guildhall_client::{Error, Group, GroupState};
use guildhall_protocol::Refusal;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::Rule;
use crate::dice::{ms, seconds};
use crate::operator::Operator;

/// What the owner orders on one side.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Order {
    Handoff,
    Renewal,
    Amendment,
    OtherStandby,
    Pass,
}

impl Run {
    /// The authority and a third server are cut off from the standby and the homes.
    pub(super) async fn partition_round(&self, handles: &[Group]) {
        let (cast, dice) = (&self.cast, &self.cast.stage.dice);
        let (authority, mut others) = (self.authority(), self.others());
        others.rotate_left(dice.index(2));
        let (standby, third) = (&others[0], &others[1]);
        authority.name_witness(dice.one_in(2).then_some(cast.home()));
        self.appoint(standby).await;
        let [near, far, left] = [(&authority, "near"), (standby, "far"), (&authority, "left")]
            .map(|(site, name)| self.owners_device(site, name));
        // Two people who were each given the group could settle two groups.
        let passes_near = dice.one_in(2);
        // Orders that need a lease make a second branch only if the near side's operator says to go on without.
        let is_waived = !dice.one_in(3);
        if is_waived {
            self.split(&[&authority, third]);
            sleep(seconds(20)).await;
            authority.confirm_silence().await;
        }
        let give_near = async {
            // Members would carry an earlier order to the standby while its rescue waits for the lease.
            dice.pause(if is_waived { 11_000..15_000 } else { 0..1 }).await;
            for _ in 0..=dice.index(3) {
                use Order::*;
                let orders = [Handoff, Handoff, Renewal, Amendment, OtherStandby, Pass];
                let order = dice.pick(&orders[..5 + usize::from(passes_near)]);
                self.amid("an order", &[&authority, third], self.give(&near, order, third)).await;
            }
        };
        let give_far = async {
            // Often in the middle of the first order.
            sleep(ms(dice.pick(&[0, 30, 200, 1000]) * dice.within(0..100) / 100)).await;
            self.split(&[&authority, third]);
            dice.pause(0..3000).await;
            let (hint, victims) = (standby.hint(), [standby, standby, cast.home()]);
            let mut rescue = Box::pin(self.amid("a rescue", &victims, far.rescue(Some(&hint))));
            let rescued = match timeout(self.moment(), &mut rescue).await {
                Ok(rescued) => rescued,
                Err(_) if dice.one_in(3) => {
                    cast.stage.record.count("partition: it ends in the middle of a rescue");
                    cast.stage.world.heal();
                    rescue.await
                }
                Err(_) => rescue.await,
            };
            let rescued = cast.stage.vet(&far, rescued);
            if let Some(&rescue) = rescued.as_ref().ok().filter(|_| !is_waived) {
                self.expect_no_receipt(&left, rescue).await;
            }
            for _ in 0..if rescued.is_ok() { dice.index(3) } else { 0 } {
                let orders = [Order::Renewal, Order::Amendment, Order::Pass];
                self.give(&far, dice.pick(&orders[..3 - usize::from(passes_near)]), third).await;
            }
        };
        futures::future::join(give_near, give_far).await;
        dice.pause(0..30_000).await;
        self.mend().await;
        sleep(seconds(60)).await;
        self.expect_servers(0..=1, "a minute after a partition");
        self.settle(standby).await;
        sleep(seconds(60)).await;
        self.expect_servers(1..=1, "a minute after the settlement");
        for handle in handles {
            handle.add_hint(standby.hint());
            if let Err(error) = cast.stage.vet(handle, handle.snapshot().await) {
                cast.stage.record.violate(Rule::Live, format!("a member is left behind: {error}"));
            }
        }
        self.drop_stopped_copies().await;
    }

    /// One that knows the chain, and no server but `site`.
    pub(super) fn owners_device(&self, site: &Operator, name: &str) -> Group {
        let owner = self.cast.owner(0).expect("a keeper owns the group");
        let address = format!("{name}-{}-{}", site.name, self.chain().records().len());
        let client = self.cast.client(&address, owner.client().keyring().first(), None, None);
        client.restore(GroupState::from_chain((*self.chain()).clone(), &[site.hint()]))
    }

    /// Any order may fail, or never end.
    async fn give(&self, device: &Group, order: Order, third: &Operator) {
        tracing::info!("the owner orders {order:?}");
        let give = async {
            let chain = device.locate().await?;
            let keepers = self.cast.groups[0].handles[..2].iter().map(|it| it.client().user());
            let heir = keepers.into_iter().find(|it| *it != chain.owner());
            let own = self.cast.operator(chain.current().server).hint();
            match order {
                Order::Handoff => device.move_to(&third.hint()).await.map(drop),
                Order::Renewal => device.hand_off(&own).await.map(drop),
                Order::Amendment => {
                    device.set_standing_order(!chain.provisions().has_standing_order).await
                }
                Order::OtherStandby => device.set_standby(Some(&third.hint())).await,
                Order::Pass => {
                    let heir = heir.expect("there are two keepers");
                    device.pass_ownership(device.id().stream(), heir).await.map(drop)
                }
            }
        };
        if let Ok(result) = timeout(seconds(30), give).await {
            self.cast.stage.vet(device, result).ok();
        }
    }

    fn split(&self, side: &[&Arc<Operator>]) {
        tracing::info!("the sites are split");
        let (near, far): (Vec<_>, Vec<_>) =
            self.cast.replicas().partition(|(it, _)| side.iter().any(|own| Arc::ptr_eq(own, it)));
        for ((one, at), (other, to)) in
            near.iter().flat_map(|it| far.iter().map(move |to| (it, to)))
        {
            self.cast.stage.world.cut(one.node(*at).address(), other.node(*to).address());
        }
    }

    fn expect_servers(&self, due: std::ops::RangeInclusive<usize>, when: &str) {
        let serving =
            self.cast.operators.iter().filter(|it| it.status(0).is_some_and(|it| it.groups > 0));
        let names = Vec::from_iter(serving.map(|it| &it.name));
        if !due.contains(&names.len()) {
            let rule = if names.is_empty() { Rule::Live } else { Rule::OneHistory };
            self.cast.stage.record.violate(rule, format!("{names:?} govern {when}"));
        }
    }

    /// Keeps any of the branches. Both keepers try, since only one is the newest owner.
    async fn settle(&self, standby: &Operator) {
        let (stage, keepers) = (&self.cast.stage, &self.cast.groups[0].handles[..2]);
        keepers.iter().for_each(|keeper| keeper.add_hint(standby.hint()));
        let branches = keepers[0].branches().await;
        stage.record.count(&format!("partition: branches: {}", branches.len()));
        let kept = stage.dice.pick(&branches);
        let server = self.cast.operator(kept.chain.current().server);
        tracing::info!("{} of {} branches is kept", server.name, branches.len());
        for keeper in keepers {
            let hint = server.hint();
            let victims = [server, server, self.cast.home()];
            let mut settled = self.amid("a settlement", &victims, keeper.settle(&hint)).await;
            if stage.vet(keeper, settled.clone()).is_err() {
                self.mend().await;
                settled = keeper.settle(&hint).await;
            }
            match stage.vet(keeper, settled) {
                Ok(_) if kept.is_stopped => {
                    return stage.record.count("partition: the stopped branch is kept");
                }
                Ok(_) => return,
                Err(Error::Refused(Refusal::NotAllowed)) => {
                    stage.record.count("partition: refused")
                }
                Err(error) => {
                    return stage.record.violate(Rule::Live, format!("no settlement: {error}"));
                }
            }
        }
        stage.record.violate(Rule::Live, "nobody may settle".into());
    }

    /// As `status` tells the operators to. It must then pass everywhere.
    async fn drop_stopped_copies(&self) {
        for operator in &self.cast.operators {
            let server = operator.server(0).expect("all was mended");
            // Its question to the authority may lose its answer.
            for group in (0..3).flat_map(|_| server.status().superseded_groups) {
                let dropped = server.drop_stopped(group).await;
                tracing::info!("{} drops its copy: {dropped:?}", operator.name);
            }
            let status = server.status();
            let lists = [status.superseded_groups, status.disputed_groups, status.stranded_groups];
            if status.held_groups > 0 || !lists.concat().is_empty() {
                let detail =
                    format!("{} still has {lists:?}, {:?}", operator.name, status.unsettled);
                self.cast.stage.record.violate(Rule::Live, detail);
            }
        }
    }
}
