//! The rounds of a run in which all disks of a server go back to before a start that its witness has
//! recorded. Nobody tells the server, and it must find out before it signs.

use std::path::Path;
use std::sync::Arc;

use guildhall_client::Group;
use guildhall_server::backup::{Backup, BackupError, restore};
use guildhall_testhost::Image;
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

fn images(site: &Operator) -> Vec<Image> {
    site.replicas().map(|replica| site.node(replica).disk().image()).collect()
}

fn go_back(site: &Operator, disks: &[Image]) {
    cut_power(site);
    site.replicas().for_each(|replica| site.node(replica).disk().restore(&disks[replica]));
}

fn is_held(site: &Operator) -> bool {
    site.replicas().filter_map(|replica| site.status(replica)).any(|it| it.held_groups > 0)
}

impl Run {
    /// Takes a backup of `site`, and leaves that on disks which have nothing else.
    async fn restore_from_backup(&self, site: &Operator) -> Result<(), BackupError> {
        let (keeper, path) = (self.cast.stage.world.node("keeper:1"), Path::new("/backup"));
        keeper.disk().wipe();
        let (host, progress) = (keeper.start(Some(site.key.public().0)), Arc::default());
        let mut backup = Backup::open(&host, site.config(0), path, None).await?;
        backup.update(seconds(20), &progress).await?;
        drop(backup);
        cut_power(site);
        site.replicas().for_each(|replica| site.node(replica).disk().wipe());
        let to = (site.node(0).disk().mount(), &site.config(0));
        restore((&host, path), to, (false, None), &progress).await.map(drop)
    }

    pub(super) async fn rollback_round(&self, founder: &Group) {
        let (site, stage) = (self.authority(), &self.cast.stage);
        let witnesses = self.others();
        let name_witness = || site.name_witness(Some(&witnesses[stage.dice.index(2)]));
        name_witness();
        sleep(seconds(20)).await;

        let witness_disks = witnesses.iter().map(|it| images(it)).collect::<Vec<_>>();
        cut_power(&site);
        let disks = images(&site);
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

        if stage.dice.one_in(3) {
            stage.record.count("rollback: the witnesses go back first, and are told again");
            for (witness, disks) in witnesses.iter().zip(&witness_disks) {
                go_back(witness, disks);
                start(witness);
            }
            sleep(seconds(30)).await;
        }
        cut_power(&site);
        if stage.dice.one_in(2) {
            stage.record.count("rollback: the witnesses are restored from their backups");
            for witness in &witnesses {
                if let Err(error) = self.restore_from_backup(witness).await {
                    return stage.record.violate(Rule::Live, format!("a backup: {error}"));
                }
            }
        }
        witnesses.iter().for_each(|it| cut_power(it));
        go_back(&site, &disks);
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
