//! The rounds of a run in which all disks of a server go back to before a start that its witness has
//! recorded. Nobody tells the server, and it must find out before it signs.

use std::sync::Arc;

use guildhall_client::Group;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::Rule;
use crate::dice::{ms, seconds};
use crate::operator::Operator;

fn cut_power(site: &Operator) {
    site.replicas().for_each(|replica| site.cut_power(replica));
}

fn start(site: &Arc<Operator>) {
    site.replicas().for_each(|replica| site.start(replica));
}

fn is_held(site: &Operator) -> bool {
    site.replicas().filter_map(|replica| site.status(replica)).any(|it| it.held_groups > 0)
}

impl Run {
    pub(super) async fn rollback_round(&self, founder: &Group) {
        let (site, stage) = (self.authority(), &self.cast.stage);
        let witnesses = self.others();
        let name_witness = || site.name_witness(Some(&witnesses[stage.dice.index(2)]));
        name_witness();
        sleep(seconds(20)).await;

        cut_power(&site);
        let disks = Vec::from_iter(site.replicas().map(|it| site.node(it).disk().image()));
        if stage.dice.one_in(2) {
            name_witness();
        }
        for _ in 0..stage.dice.index(3) {
            stage.record.count("rollback: a power cut within the start");
            start(&site);
            stage.dice.pause(0..1000).await;
            cut_power(&site);
        }
        start(&site);
        let text = format!("started/{}", self.chain().records().len());
        let sent = founder.send_text(self.stream, &text).await;
        match stage.vet(founder, sent) {
            Ok(receipt) if !is_held(&site) => self.see(receipt.position(), receipt.id()),
            other => {
                return stage.record.violate(Rule::Live, format!("after a power cut: {other:?}"));
            }
        }

        cut_power(&site);
        witnesses.iter().for_each(|it| cut_power(it));
        site.replicas().for_each(|replica| site.node(replica).disk().restore(&disks[replica]));
        start(&site);
        stage.dice.pause(0..15_000).await;
        witnesses.iter().for_each(start);
        let held = async {
            while !is_held(&site) {
                sleep(ms(50)).await;
            }
        };
        match timeout(seconds(30), held).await {
            Ok(()) => stage.record.count("rollback: held"),
            Err(_) => stage.record.violate(Rule::Saved, "a server goes on from old disks".into()),
        }
        self.reopen_amid_faults(&site).await;
    }
}
