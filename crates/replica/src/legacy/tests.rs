//! Disks whose logs are trimmed to one position, so that only their content tells them apart.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use futures::future::join_all;
use guildhall_host::SystemDisk;
use guildhall_protocol::{Chain, Content, Entry, Policy};
use guildhall_testhost::{World, run};
use tempfile::TempDir;
use tokio::sync::watch;

use super::*;
use crate::fixture::*;
use crate::seed::Seed;

struct Disks(TempDir);

fn files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

fn host() -> Host {
    Host { disk: Arc::new(SystemDisk), ..World::new(1).node("host").start(None) }
}

impl Disks {
    /// Each has a group with a message for each letter of its text, or none for an empty text.
    fn new(texts: [&str; 3]) -> Self {
        let disks = Self(TempDir::new().unwrap());
        for (replica, text) in texts.into_iter().enumerate() {
            let (config, chain) = (disks.config(replica), Chain::clone(&chain()));
            let (seed, group) =
                (Seed::create(Arc::new(SystemDisk), &config).unwrap(), chain.group());
            if !text.is_empty() {
                let mut stream = seed.group(chain, key(TENURE)).stream(group.stream(), 0);
                let (name, history, profile) = ("G".into(), Policy::Full, <_>::default());
                let say = |letter| Content::Message {
                    content_type: "text/plain".into(),
                    body: vec![letter].into(),
                };
                let contents = [Content::Create { name, history, profile }].into_iter();
                for (salt, content) in (0_u128..).zip(contents.chain(text.bytes().map(say))) {
                    let entry = Entry::sign(
                        &key(OWNER),
                        group,
                        group.stream(),
                        salt.to_le_bytes(),
                        100,
                        content,
                    );
                    stream.commit(entry, 100).unwrap();
                }
                stream.finish().unwrap();
            }
            seed.finish().unwrap();
            // The header of a segment of format 1, and none of today's marks.
            let header = b"guildwal\x01\0\0\0";
            let segment = [&header[..], &crc32fast::hash(header).to_le_bytes()].concat();
            fs::write(config.log_directory(0).join("0000000000000000.wal"), segment).unwrap();
        }
        let marks = files(disks.0.path()).into_iter().filter(|(_, bytes)| bytes.is_empty());
        marks.for_each(|(path, _)| fs::remove_file(path).unwrap());
        disks
    }

    fn config(&self, replica: usize) -> Config {
        let [directory, sealed] =
            ["data", "sealed"].map(|it| self.0.path().join(format!("{it}-{replica}")));
        let replicas = vec!["a:1".into(), "b:1".into(), "c:1".into()];
        Config { replica, replicas, directory, sealed_directory: Some(sealed), ..config() }
    }

    /// Gives the sealed packs of `other` to one replica, under numbers from `first` on.
    fn add_packs(&self, replica: usize, other: &Self, first: u64) {
        let [from, to] =
            [other.config(0), self.config(replica)].map(|it| it.store_directories(0)[1].clone());
        let mut packs = files(&from);
        // No release that needs an upgrade wrote these.
        packs.retain(|path, _| !path.to_string_lossy().ends_with("apart.pack"));
        for (number, bytes) in (first..).zip(packs.into_values()) {
            fs::write(to.join(format!("{number:012}-sealed.pack")), bytes).unwrap();
        }
    }

    /// Whether each was upgraded, or the conflict that all three name.
    fn upgrade(&self) -> Result<bool, Conflict> {
        let (before, board) = (files(self.0.path()), watch::Sender::new(BTreeMap::new()));
        let one = async |replica: usize| {
            let mut round = 0;
            let exchange = async |message: Bytes| {
                round += 1;
                board.send_modify(|all| drop(all.insert((round, replica), message)));
                let of_round = |all: &BTreeMap<_, Bytes>| {
                    Vec::from_iter(all.range((round, 0)..(round, 3)).map(|it| it.1.clone()))
                };
                of_round(&board.subscribe().wait_for(|all| of_round(all).len() == 3).await.unwrap())
            };
            match upgrade(&host(), self.config(replica), false, exchange).await {
                Ok(upgraded) => Ok(upgraded.is_some()),
                Err(UpgradeError::Conflict { conflict, .. }) => Err(conflict),
                Err(error) => panic!("{error}"),
            }
        };
        let outcomes = run(join_all((0..3).map(one)));
        assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{outcomes:?}");
        let after = files(self.0.path());
        match outcomes[0] {
            Ok(true) => assert!(before.values().all(|old| after.values().any(|it| it == old))),
            _ => assert!(before == after, "files have changed"),
        }
        outcomes[0].clone()
    }

    /// The histories that a start finds.
    fn surveyed(&self) -> Result<Vec<Option<History>>, OpenError> {
        let one = |replica| {
            let config = Arc::new(self.config(replica));
            run(async { crate::open::survey(&host(), &config).await })?;
            Ok(guildhall_log::inspect(&host(), &config.log_settings(0))?)
        };
        (0..3).map(one).collect()
    }
}

fn long(text: &str) -> String {
    text.repeat(100)
}

#[test]
fn a_disk_of_other_earlier_data_is_kept_out_wherever_it_is() {
    let (ours, theirs) = (long("ab"), long("axx"));
    for (texts, pair) in [
        (["abx", "abc", "abc"], (0, 1)),
        (["abc", "abc", "abx"], (0, 2)),
        (["", "abc", "abc"], (0, 1)),
        ([&theirs, &ours, &ours], (0, 1)),
        // Only the stored blocks of the best show these.
        ([&ours, &ours, "ax"], (0, 2)),
    ] {
        assert_eq!(Disks::new(texts).upgrade(), Err(Conflict::Apart(pair.0, pair.1)), "{texts:?}");
    }
}

#[test]
fn disks_that_the_best_descends_from_get_one_name_and_need_no_second_upgrade() {
    let disks = Disks::new([&long("ab"), "aba", ""]);
    assert!(matches!(
        disks.surveyed(),
        Err(OpenError::Log(guildhall_log::OpenError::Older { .. }))
    ));
    assert_eq!(disks.upgrade(), Ok(true));
    let names = disks.surveyed().unwrap();
    assert!(names[0].is_some() && names == [names[0]; 3]);
    assert_eq!(disks.upgrade(), Ok(false));

    let other = Disks::new(["abx"; 3]);
    assert_eq!(other.upgrade(), Ok(true));
    assert_ne!(other.surveyed().unwrap(), names);
}

#[test]
fn packs_that_outlasted_a_logs_only_group_stop_no_upgrade() {
    let disks = Disks::new([""; 3]);
    (0..3).for_each(|replica| disks.add_packs(replica, &Disks::new([&long("ab"); 3]), 0));
    assert_eq!(disks.upgrade(), Ok(true));
    disks.surveyed().unwrap();
}

#[test]
fn data_that_is_older_than_its_sealed_directory_is_not_taken_for_the_latest() {
    let disks = Disks::new(["ab"; 3]);
    disks.add_packs(1, &Disks::new([&long("ab"); 3]), 50);
    assert_eq!(disks.upgrade(), Err(Conflict::LaterBlocks(1)));
}

#[test]
fn a_swap_that_is_cut_short_anywhere_stops_a_start_and_is_finished_by_the_next_run() {
    // The renames of one replica's swap, last first.
    let renames = ["data-1/store-0", "data-1/log-0-of-1", "sealed-1/store-0"].map(|path| {
        let (root, name) = path.split_once('/').unwrap();
        [
            (path.to_owned(), format!("{root}/upgrading/{name}")),
            (format!("{root}/before-upgrade/{name}"), path.to_owned()),
        ]
    });
    for undone in 0..=6 {
        let disks = Disks::new([&long("ab"); 3]);
        assert_eq!(disks.upgrade(), Ok(true));
        let (root, whole) = (disks.0.path(), files(disks.0.path()));
        ["data-1", "sealed-1"]
            .iter()
            .for_each(|it| fs::create_dir(root.join(it).join("upgrading")).unwrap());
        fs::write(root.join("data-1/upgrading/ready"), "before-upgrade").unwrap();
        for (from, to) in renames.iter().flatten().take(undone) {
            fs::rename(root.join(from), root.join(to)).unwrap();
        }
        assert!(matches!(disks.surveyed(), Err(OpenError::HalfUpgraded)));
        drop(Staging::begin(host(), disks.config(1)).unwrap());
        assert!(files(root) == whole, "{undone}");
    }
}

#[test]
fn an_upgraded_log_does_not_believe_clocks_that_are_far_ahead() {
    let disks = Disks::new(["ab"; 3]);
    assert_eq!(disks.upgrade(), Ok(true));
    run(async {
        let replica = crate::Replica::open(host(), disks.config(0), drop).await.unwrap();
        assert!(replica.shards[0].log.unconfirmed_time().is_some());
    });
}
