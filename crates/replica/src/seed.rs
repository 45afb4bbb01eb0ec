//! Builds a replica's data offline, through the same fold and store as a running server.
//!
//! The result can be copied to make the other two replicas. Signatures are not checked.

use std::sync::Arc;

use guildhall_host::Disk;
use guildhall_machine::history::{Archive, Reach, Reader, Stream};
use guildhall_machine::{Changes, Group, Kept, Known, Outcome, Phase, TenureId, TenureState, View};
use guildhall_protocol::{
    Card, Chain, Contact, Entry, Header, PublicKey, Refusal, SecretKey, Signed, StreamId, Tip,
};
use guildhall_store::{PackStore, StoreError};
use parking_lot::Mutex;

use crate::Config;

/// A stream's blocks are stored once it has this many in memory.
const FLUSH_BLOCKS: usize = 1024;
/// A finished stream with fewer waits for the final checkpoint.
const FLUSH_BLOCKS_LAST: usize = 32;

/// Why seeding failed.
#[derive(Debug, thiserror::Error)]
pub enum SeedError {
    /// The fold refused an entry.
    #[error("the entry was refused: {0}")]
    Refused(#[from] Refusal),
    /// The disk failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The handle or the key is registered already.
    #[error("the handle is taken, or the key already has another")]
    HandleTaken,
    /// The directory is not new.
    #[error("the directory already holds data")]
    NotEmpty,
}

/// One replica's data, being built.
pub struct Seed {
    disk: Arc<dyn Disk>,
    config: Config,
    archives: Vec<Arc<Archive>>,
    views: Mutex<Vec<View>>,
    groups: Mutex<Vec<GroupSeed>>,
}

/// A group that the server will govern.
#[derive(Clone)]
pub struct GroupSeed {
    tenure: Arc<TenureState>,
    archive: Arc<Archive>,
    finished: Arc<Mutex<Vec<Stream>>>,
    cards: Arc<Mutex<Vec<Signed<Card>>>>,
}

/// One of its streams.
pub struct StreamSeed {
    group: GroupSeed,
    stream: Stream,
    /// What a channel's commits cite.
    wide: Option<Stream>,
}

impl Seed {
    /// Starts on the directories of `config`.
    pub fn create(disk: Arc<dyn Disk>, config: &Config) -> Result<Self, SeedError> {
        let archive = |log| {
            let [current, sealed] = config.store_directories(log);
            let archive = Archive::new(Arc::new(PackStore::open(disk.clone(), &current, &sealed)?));
            archive.store.spaces().is_empty().then(|| Arc::new(archive)).ok_or(SeedError::NotEmpty)
        };
        let archives = (0..config.logs).map(archive).collect::<Result<Vec<_>, _>>()?;
        let views = Mutex::new(vec![View::default(); archives.len()]);
        Ok(Self { disk, config: config.clone(), archives, views, groups: Mutex::default() })
    }

    /// Registers a user.
    pub fn register(&self, user: PublicKey, handle: String) -> Result<(), SeedError> {
        let outcome = self.views.lock()[0].register(user, handle);
        matches!(outcome, Outcome::Done).then_some(()).ok_or(SeedError::HandleTaken)
    }

    /// Files a chain, with the card of its last server, in the directory.
    pub fn learn(&self, chain: Chain, card: Option<Signed<Card>>) {
        let log = self.config.log_of(chain.group());
        self.views.lock()[log]
            .learn(Known { card, ..Arc::new(chain).into() }, &mut Changes::default());
    }

    /// Adds a group whose last tenure is this server's, with that tenure's `key`.
    pub fn group(&self, chain: Chain, key: SecretKey) -> GroupSeed {
        self.learn(chain.clone(), None);
        let archive = self.archives[self.config.log_of(chain.group())].clone();
        let tenure =
            TenureState::new(TenureId::current(&chain), 0, Arc::new(chain), key, Phase::Serving);
        let (finished, cards) = Default::default();
        let group = GroupSeed { tenure: Arc::new(tenure), archive, finished, cards };
        self.groups.lock().push(group.clone());
        group
    }

    /// Writes the checkpoints and the logs. Streams that were not finished are left out.
    pub fn finish(self) -> Result<(), SeedError> {
        let mut views = self.views.into_inner();
        for GroupSeed { tenure, finished, cards, .. } in self.groups.into_inner() {
            let view = &mut views[self.config.log_of(tenure.id.group)];
            let streams = std::mem::take(&mut *finished.lock());
            view.time = streams.iter().map(|stream| stream.tip().time()).fold(view.time, u32::max);
            let streams =
                streams.into_iter().map(|stream| (stream.tip().stream(), Arc::new(stream)));
            let mut group = Group::with_streams(tenure, streams.collect());
            for card in cards.lock().drain(..) {
                let kept = Kept { contact: Contact::Card(card), is_told: true };
                group.homes.keep(kept, group.id().number);
            }
            let id = group.id();
            view.groups.insert(id, Arc::new(group));
            view.commit_seeded_homes(id);
        }
        for (log, (view, archive)) in (0..).zip(views.iter().zip(&self.archives)) {
            let (directory, replicas) = (
                self.config.log_directory(log),
                guildhall_log::planned_voters(&self.config.listed()),
            );
            let mark = guildhall_log::seed(&*self.disk, &directory, replicas, view.time);
            guildhall_machine::save(
                archive,
                view,
                &View::default(),
                mark.map_err(StoreError::Io)?,
                true,
            )?;
            archive.store.erase()?;
            let mark = self.config.directory.join(crate::stop_marks::seeded_mark(log));
            self.disk.create(&mark).map_err(StoreError::Io)?;
        }
        self.disk.sync_dir(&self.config.directory).map_err(StoreError::Io)?;
        Ok(())
    }
}

impl GroupSeed {
    /// Keeps the card of a home that has the chain, if the group ends with a member there.
    pub fn keep_card(&self, card: Signed<Card>) {
        self.cards.lock().push(card);
    }

    /// Starts a stream whose first commit is in `tenure`. A channel needs the group-wide one to be finished.
    pub fn stream(&self, id: StreamId, tenure: u32) -> StreamSeed {
        let stream = Stream::new(self.tenure.space(id), self.tenure.id.group, id, tenure);
        let is_cited = |it: &&Stream| id.is_channel() && it.tip().is_group_wide();
        let wide = self.finished.lock().iter().find(is_cited).cloned();
        StreamSeed { group: self.clone(), stream, wide }
    }
}

impl StreamSeed {
    /// The stream's end so far.
    pub fn tip(&self) -> &Tip {
        self.stream.tip()
    }

    /// Commits `entry` at `time`. Seals and purges are entries like any other.
    pub fn commit(&mut self, entry: Entry, time: u32) -> Result<Header, SeedError> {
        let GroupSeed { tenure, archive, .. } = &self.group;
        let facts = |position| Reader::new(&self.stream, archive, Reach::Bulk).facts(position);
        let cited = entry.content.cites(self.stream.jumps()).map(facts).transpose();
        let cited = cited.map_err(|error| StoreError::Damaged(error.to_string()))?.flatten();
        let hashes = entry.hashes(tenure.id.group, self.tip().stream());
        let basis = (&*tenure.chain, self.wide.as_ref());
        let header = self.stream.commit_under(basis, entry, &hashes, time, cited)?;
        self.flush(FLUSH_BLOCKS)?;
        Ok(header)
    }

    fn flush(&mut self, blocks: usize) -> Result<(), StoreError> {
        let archive = &self.group.archive;
        match self.stream.unsaved_blocks() >= blocks {
            true => archive.flush(&mut self.stream, archive.writer()),
            false => Ok(()),
        }
    }

    /// Adds the stream to its group, unless it is empty.
    pub fn finish(mut self) -> Result<(), SeedError> {
        self.flush(FLUSH_BLOCKS_LAST)?;
        self.group.finished.lock().extend(Some(self.stream).filter(|stream| stream.size() > 0));
        Ok(())
    }
}
