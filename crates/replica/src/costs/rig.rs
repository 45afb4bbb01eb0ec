//! One machine, driven as its log would drive it. Signatures are not checked here, so none is made.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use guildhall_host::{Host, SystemDisk};
use guildhall_log::Machine as _;
use guildhall_machine::history::{Archive, Reach, Reader, Room, Stream};
use guildhall_machine::{Command, Known, Outcome, SourceStep, TenureId, View, Write, Written};
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::{
    Addressed, Annex, Card, Chain, Charter, Content, Entry, Genesis, InviteTerms, Policy,
    Positions, Profile, PublicKey, RECORD_VERSION, Refusal, Signature, Slot, StreamId, Succession,
    Time,
};
use guildhall_store::{PackStore, Store};
use guildhall_testhost::World;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::driver::Machine;
use crate::fixture::*;
use crate::shard_state::ShardState;

pub struct Rig {
    pub machine: Machine,
    pub state: Arc<ShardState>,
    /// The group that is written to.
    pub id: TenureId,
    pub now: Time,
    /// How far ahead the entries' deadlines lie.
    pub lifetime_s: Time,
    /// No checkpoint comes by itself.
    pub is_saving_held: bool,
    pub room: Arc<StateRoom>,
    template: Entry,
    salts: u128,
    directory: TempDir,
    runtime: Runtime,
    /// The size of each file that the store has ever had.
    files: BTreeMap<String, u64>,
}

/// What some work took, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// The most memory that it held at once.
    pub peak: u64,
    /// What it still held at its end, or freed.
    pub kept: i64,
    /// All that it allocated, which includes all that it read or copied.
    pub work: u64,
    /// The store's new packs.
    pub written: u64,
}

pub fn user(number: u32) -> PublicKey {
    PublicKey(std::array::from_fn(|index| number.to_le_bytes()[index % 4]))
}

pub fn owner() -> PublicKey {
    key(OWNER).public()
}

pub fn message(bytes: usize) -> Content {
    Content::Message { content_type: String::new(), body: vec![b'x'; bytes].into() }
}

pub fn purge(range: Positions) -> Content {
    Content::Purge { ranges: Vec::from([range]) }
}

/// A disk that takes all history, and so much of state that is written anew.
pub struct StateRoom(pub AtomicU64);

impl Room for StateRoom {
    fn step_bytes(&self) -> usize {
        usize::MAX
    }

    fn make_room(&self, _: &dyn Store, _: usize, _: bool) -> std::io::Result<()> {
        Ok(())
    }

    fn room_for_state(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

fn open(
    directory: &TempDir,
    runtime: &Runtime,
    room: &Arc<StateRoom>,
    memory_bytes: u64,
) -> (Machine, Arc<ShardState>) {
    let _inside = runtime.enter();
    let store = PackStore::open(Arc::new(SystemDisk), directory.path(), directory.path()).unwrap();
    let mut archive = Archive::new(Arc::new(store));
    archive.volumes = Some(room.clone());
    let (view, mark) = guildhall_machine::load(&archive).unwrap();
    let host = Host { memory_bytes, ..World::new(1).node("rig:0").start(None) };
    let state = Arc::new(ShardState::new(
        host,
        Arc::new(config()),
        Arc::new(guildhall_tail::Fanout::new(1)),
        archive,
        view,
    ));
    state.checkpoints.erase(&state.archive).unwrap();
    (Machine::new(state.clone(), mark), state)
}

impl Rig {
    pub fn new() -> Self {
        Self::with_memory(16 << 30)
    }

    pub fn with_memory(memory_bytes: u64) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let (runtime, directory) = (runtime.unwrap(), TempDir::new().unwrap());
        let room = Arc::new(StateRoom(u64::MAX.into()));
        let ((machine, state), id) =
            (open(&directory, &runtime, &room, memory_bytes), TenureId::current(&chain()));
        let template =
            Entry::sign(&key(OWNER), id.group, StreamId::ZERO, [0; 16], 0, Content::Leave);
        let (now, salts, files) = (1_000_000, 0, BTreeMap::new());
        let mut rig = Self {
            machine,
            state,
            id,
            now,
            lifetime_s: 0,
            is_saving_held: false,
            room,
            template,
            salts,
            directory,
            runtime,
            files,
        };
        rig.found();
        rig
    }

    pub fn view(&self) -> Arc<View> {
        self.state.view()
    }

    pub fn group_wide(&self) -> StreamId {
        self.id.group.stream()
    }

    pub fn stream(&self, id: StreamId) -> Arc<Stream> {
        self.view().groups[&self.id].streams[&id].clone()
    }

    pub fn slot(&self, id: StreamId, position: u64) -> Slot {
        Reader::new(&self.stream(id), &self.state.archive, Reach::Bulk).slot(position).unwrap()
    }

    fn salt(&mut self) -> [u8; 16] {
        self.salts += 1;
        self.salts.to_le_bytes()
    }

    /// Applies a command, and saves a checkpoint if that makes one due. No time passes.
    pub fn apply(&mut self, command: &Command) -> Outcome {
        let outcome = self.machine.apply(self.now, command.encode());
        self.machine.publish();
        self.state.comparison.sample.lock().take();
        if !self.is_saving_held && self.runtime.block_on(async { self.machine.wants_checkpoint() })
        {
            self.checkpoint();
        }
        outcome
    }

    /// Founds another group, with an invite for everyone, and turns to it.
    pub fn found(&mut self) {
        let (owner, server, salt) = (owner(), key(SERVER).public(), self.salt());
        let charter = key(OWNER).sign(Charter { version: RECORD_VERSION, owner, server, salt });
        let genesis = Genesis::sign(charter, key(TENURE).public(), &key(SERVER));
        let known = Known::from(Arc::new(Chain::found(genesis).unwrap()));
        self.id = known.tenure();
        assert!(matches!(self.apply(&Command::Found { known, key: key(TENURE) }), Outcome::Done));
        let terms = InviteTerms { expires: Time::MAX, uses: None };
        self.write(
            self.group_wide(),
            [create(), Content::Invite { key: user(0), terms }].map(|it| (owner, it)),
        );
    }

    fn entry(&mut self, author: PublicKey, content: Content) -> Entry {
        Entry {
            author,
            salt: self.salt(),
            deadline: self.now + self.lifetime_s,
            annex: Annex {
                turn: content.first_turn(),
                covers: content.covers(|_| [7; 16]),
                ..Annex::default()
            },
            content,
            ..self.template.clone()
        }
    }

    /// Commits entries in requests of the largest count.
    pub fn write(&mut self, id: StreamId, entries: impl IntoIterator<Item = (PublicKey, Content)>) {
        let mut entries = entries.into_iter().peekable();
        while entries.peek().is_some() {
            let batch = entries.by_ref().take(ENTRIES_MAX);
            let mut batch = Vec::from_iter(batch.map(|(author, it)| (id, self.entry(author, it))));
            for (_, Entry { author, annex, .. }) in &mut batch {
                annex.turn = annex.turn.map(|_| self.stream(id).state().turn(author));
            }
            self.commit(batch);
        }
    }

    /// Sends entries that must all be refused.
    pub fn refuse(&mut self, author: PublicKey, content: &Content, count: usize) {
        let entries = (0..count).map(|_| (self.group_wide(), self.entry(author, content.clone())));
        let entries = entries.collect();
        assert!(self.send(entries).iter().all(|it| matches!(it, Written::Refused(_))));
    }

    /// Why one entry is refused, if it is.
    pub fn refusal(
        &mut self,
        id: StreamId,
        author: PublicKey,
        content: Content,
    ) -> Option<Refusal> {
        let entry = self.entry(author, content);
        match self.send(vec![(id, entry)])[0] {
            Written::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    fn commit(&mut self, entries: Vec<(StreamId, Entry)>) {
        let all = self.send(entries);
        assert!(all.iter().all(|it| matches!(it, Written::New(_))), "{all:?}");
    }

    fn send(&mut self, entries: Vec<(StreamId, Entry)>) -> Vec<Written> {
        let write = |(stream, entry): (StreamId, Entry)| Write {
            hashes: entry.hashes(self.id.group, stream),
            cited: entry.content.cited().map(|position| self.slot(stream, position).facts()),
            addressed: Addressed { stream, entry },
        };
        let writes = entries.into_iter().map(write).collect();
        match self.apply(&Command::Write { tenure: self.id, writes, salt: [0; 16] }) {
            Outcome::Written(all) => all,
            outcome => panic!("{outcome:?}"),
        }
    }

    pub fn admit(&mut self, users: impl Iterator<Item = u32>) {
        // As a proposer does, it lets the second of a user's removal pass before their return.
        let (users, tenure) = (Vec::from_iter(users), self.view().groups[&self.id].tenure.clone());
        let has_just_left = |number: &u32| tenure.departed.get(&user(*number)) >= Some(&self.now);
        self.now += u32::from(users.iter().any(has_just_left));
        let (invite, proof) = (user(0), Signature::ZERO);
        let join = Content::Join { invite, proof, profile: Profile::default() };
        self.write(self.group_wide(), users.into_iter().map(|number| (user(number), join.clone())));
    }

    pub fn circle(&mut self, author: PublicKey) -> StreamId {
        let entry = self.entry(author, create());
        let id = entry.circle(self.id.group);
        self.commit(vec![(id, entry)]);
        id
    }

    pub fn retract(&mut self, id: StreamId, position: u64) {
        let entry = self.slot(id, position).entry().unwrap().clone();
        self.write(
            id,
            [(entry.author, Content::Retract { position, salt_hash: entry.salt_hash() })],
        );
    }

    /// Begins the next tenure on this server.
    pub fn renew(&mut self) {
        let (server, tenure) = (key(SERVER), self.view().groups[&self.id].tenure.clone());
        let order = key(OWNER).sign(tenure.chain.order(server.public()));
        let (key, salt) = (key(100 + self.id.number as u8), self.salt());
        let succession = server.sign(Succession { order: order.clone(), key: key.public() });
        let (hint, name, extensions) = (config().hint(), String::new(), <_>::default());
        let card = server.sign(Card { hint, serial: 1, name, web: None, extensions });
        let begin = SourceStep::Begin { order, target: config().hint() };
        for step in [begin, SourceStep::Renew { key, succession, card, salt }] {
            let command = Command::Source { tenure: self.id, attempt: tenure.attempt + 1, step };
            assert!(matches!(self.apply(&command), Outcome::Done));
        }
        self.id = self.id.next();
    }

    pub fn save(&mut self) {
        let saved = self.runtime.block_on(async { self.machine.checkpoint(Vec::new()).await });
        saved.unwrap();
        self.runtime.block_on(async {
            self.machine.checkpoint_saved();
            // It leaves the last checkpoint's view to a task.
            tokio::task::yield_now().await;
        });
        self.note_files();
    }

    /// Saves a checkpoint, and does the rewriting that follows it.
    pub fn checkpoint(&mut self) {
        self.save();
        self.state.checkpoints.erase(&self.state.archive).unwrap();
        self.note_files();
        self.state.archive.store.tidy().unwrap();
        self.note_files();
    }

    fn note_files(&mut self) {
        for file in std::fs::read_dir(self.directory.path()).unwrap().map(Result::unwrap) {
            let name = file.file_name().into_string().unwrap();
            self.files.entry(name).or_insert_with(|| file.metadata().unwrap().len());
        }
    }

    pub fn has_on_disk(&self, text: &[u8]) -> bool {
        let files = std::fs::read_dir(self.directory.path()).unwrap();
        let mut files = files.map(|file| std::fs::read(file.unwrap().path()).unwrap());
        files.any(|bytes| bytes.windows(text.len()).any(|it| it == text))
    }

    /// Starts again from the last checkpoint.
    pub fn restart(&mut self) {
        (self.machine, self.state) =
            open(&self.directory, &self.runtime, &self.room, self.state.host.memory_bytes);
        self.note_files();
    }

    pub fn measure(&mut self, name: &str, work: impl FnOnce(&mut Self)) -> Cost {
        let before: u64 = self.files.values().sum();
        let counts = allocation_counter::measure(|| work(self));
        let cost = Cost {
            peak: counts.bytes_max,
            kept: counts.bytes_current,
            work: counts.bytes_total,
            written: self.files.values().sum::<u64>() - before,
        };
        println!("{name}: {cost:?}");
        cost
    }
}

fn create() -> Content {
    Content::Create { name: String::new(), history: Policy::Full, profile: Profile::default() }
}
