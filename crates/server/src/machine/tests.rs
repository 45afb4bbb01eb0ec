//! States that only a very large or a dishonest source of a handoff brings about.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_log::Machine as _;
use guildhall_protocol::{
    Addressed, Chain, Content, Entry, Facts, Handoff, Hash, InviteTerms, Policy, Profile, Slot,
    Slots, StreamId, Succession, Time, encode,
};
use guildhall_store::PackStore;
use guildhall_testhost::{World, run};

use super::*;
use crate::fixture::*;
use crate::history::{Archive, BLOCK_SLOTS, Reach, Reader, Stream};

const NOW: Time = 1_000_000;

fn view_of(group: Group) -> View {
    View { groups: [(group.id(), Arc::new(group))].into_iter().collect(), ..View::default() }
}

/// A stream that `who` created at `time`: the group-wide one if that is the owner, or else a circle.
fn created(chain: &Chain, who: u8, time: Time) -> (StreamId, Arc<Stream>) {
    let (group, profile) = (chain.group(), Profile::default());
    let content = Content::Create { name: "stream".into(), history: Policy::Full, profile };
    let named = if who == OWNER { group.stream() } else { StreamId::ZERO };
    let entry = Entry::sign(&key(who), group, named, [0; 16], time, content);
    let id = if who == OWNER { named } else { entry.circle(group) };
    let (mut stream, hashes) = (Stream::new([who; 16], group, id, 0), entry.hashes(group, id));
    stream.commit(chain, entry, &hashes, time, None).unwrap();
    (id, Arc::new(stream))
}

#[test]
fn a_circle_whose_time_is_ahead_of_its_group_takes_a_removal_and_a_seal() {
    let (chain, ahead) = (chain(), NOW + 10_000);
    let (id, streams) = (TenureId::current(&chain), [(OWNER, NOW), (GUEST, ahead)]);
    let streams = streams.map(|(who, time)| created(&chain, who, time));
    let (stream, circle) = (streams[0].0, streams[1].0);
    let charge = Charge::new(id, 0, chain, key(TENURE), Phase::Serving);
    let mut view = view_of(Group::with_streams(Arc::new(charge), streams.into_iter().collect()));

    let ban = Content::Ban { user: key(GUEST).public() };
    let entry = Entry::sign(&key(OWNER), id.group, stream, [1; 16], NOW, ban);
    let hashes = entry.hashes(id.group, stream);
    let writes = vec![Write { addressed: Addressed { stream, entry }, hashes, cited: None }];
    let mut changes = Changes::default();
    view.apply(NOW, Command::Write { tenure: id, writes, salt: [0; 16] }, &mut changes);
    let emptied = view.groups[&id].streams[&circle].clone();
    assert!(emptied.state().roster.is_empty());

    let (position, previous) = (emptied.size(), emptied.tip().previous());
    let seal = Content::Seal { position, previous, server: key(SERVER).public() };
    let sealed = view.sequencer(id, [0; 16], &mut changes).unwrap().author(circle, seal, None);
    assert_eq!(sealed.map(|header| (header.position, header.time)), Ok((3, ahead)));
}

/// The machine of a handoff's target that has accepted the offer.
fn target() -> (Machine, TenureId) {
    let config = config();
    let chain = chain();
    let order = key(OWNER).sign(chain.order(key(SERVER).public()));
    let succession = key(SERVER).sign(Succession { order, key: key(TENURE).public() });
    let phase = Phase::Incoming(Incoming { source: config.hint(), succession, ready: None });
    let id = TenureId::current(&chain).next();
    let view = view_of(Group::new(Charge::new(id, 1, chain, key(TENURE), phase)));
    let (host, directory) = (World::new(1).node("target:0").start(None), Path::new("/data"));
    let store = PackStore::open(host.disk.clone(), directory, directory).unwrap();
    let holdings = Holdings::new(host, Arc::new(config), Archive::new(Arc::new(store)), view);
    (Machine::new(Arc::new(holdings), None), id)
}

/// Imports purged messages, which are the smallest slots. The command is spelled out as the
/// first release logged it, so that such a log stays readable.
fn import_blocks(machine: &mut Machine, tenure: TenureId, count: u64) {
    const TARGET: u8 = 7;
    const IMPORT_UNLINKED: u8 = 1;
    const WAIT: u8 = 0;
    let stream = tenure.group.stream();
    let start = machine.view.groups[&tenure].streams.get(&stream).map_or(0, |held| held.size());
    let slot = Slot::Withheld { time: 0, author: Hash::ZERO, entry: Hash::ZERO, purge: 1 << 40 };
    let slots = Slots::from_iter((0..count * BLOCK_SLOTS).map(|_| &slot));
    let runs = vec![((stream, 0_u32, start, slots), BTreeMap::<u64, Facts>::new())];
    let logged = encode(&(TARGET, tenure, 1_u64, IMPORT_UNLINKED, runs, WAIT));
    assert!(matches!(machine.apply(NOW, logged.into()), Outcome::Done));
}

#[test]
fn a_copy_that_waits_for_a_checkpoint_gets_one_however_large_the_states_are() {
    run(async {
        let (mut machine, id) = target();
        machine.holdings.state_bytes.store(CHECKPOINT_BYTES, Ordering::Relaxed);
        while !machine.view.groups[&id].awaits_checkpoint() {
            assert!(!machine.wants_checkpoint());
            import_blocks(&mut machine, id, 512);
        }
        assert!(machine.wants_checkpoint());
        machine.checkpoint(Vec::new()).await.unwrap();
        machine.checkpoint_saved();
        assert!(!machine.view.groups[&id].awaits_checkpoint() && !machine.wants_checkpoint());
    });
}

/// A source that commits whatever each stream's own fold allows, and its target. The guest is in
/// the group, and has a circle.
struct Handing {
    source: Group,
    circle: StreamId,
    target: View,
    holdings: Arc<Holdings>,
    id: TenureId,
}

impl Handing {
    fn new() -> Self {
        let ((machine, id), chain) = (target(), chain());
        let streams = [OWNER, GUEST].map(|who| created(&chain, who, NOW));
        let (stream, circle) = (streams[0].0, streams[1].0);
        let charge = Charge::new(TenureId::current(&chain), 0, chain, key(TENURE), Phase::Serving);
        let source = Group::with_streams(Arc::new(charge), streams.into_iter().collect());
        let mut handing =
            Self { source, circle, target: machine.view, holdings: machine.holdings, id };
        let terms = InviteTerms { expires: NOW, uses: None };
        handing.commit(stream, OWNER, Content::Invite { key: key(INVITE).public(), terms });
        handing.admit(GUEST);
        handing
    }

    fn commit(&mut self, id: StreamId, who: u8, content: Content) {
        let (group, stream) = (self.id.group, self.source.streams.get_mut(&id).unwrap());
        let entry = Entry::sign(&key(who), group, id, [stream.size() as u8; 16], NOW, content);
        let hashes = entry.hashes(group, id);
        Arc::make_mut(stream).commit(&self.source.charge.chain, entry, &hashes, NOW, None).unwrap();
    }

    fn admit(&mut self, who: u8) {
        let (group, profile) = (self.id.group, Profile::default());
        let join = Content::join(group, group.stream(), &key(INVITE), key(who).public(), profile);
        self.commit(group.stream(), who, join);
    }

    fn add_stranger(&mut self) {
        self.commit(self.circle, GUEST, Content::Add { user: key(STRANGER).public() });
    }

    fn kick_guest(&mut self) {
        self.commit(self.id.group.stream(), OWNER, Content::Kick { user: key(GUEST).public() });
    }

    /// Whether the target takes all that it lacks, and then the step.
    fn send(&mut self, then: Then) -> bool {
        let run = |(id, stream): (&StreamId, &Arc<Stream>)| {
            let slots = Reader::new(stream, &self.holdings.archive, Reach::Memory)
                .run(0..stream.size(), 1 << 20);
            (Run { stream: *id, born: 0, start: 0, slots: slots.unwrap().0 }, BTreeMap::new())
        };
        let runs = self.source.streams.iter().map(run).collect();
        let step = TargetStep::ImportUnlinked { runs, then };
        let command = Command::Target { tenure: self.id, attempt: 1, step };
        matches!(self.target.apply(NOW, command, &mut Changes::default()), Outcome::Done)
    }

    fn make_ready(&mut self) -> bool {
        self.send(Then::Ready(self.source.heads_digest()))
    }

    fn activate(&mut self, named: u8) -> bool {
        for (id, stream) in self.source.streams.clone() {
            let (position, previous) = (stream.size(), stream.tip().previous());
            self.commit(
                id,
                TENURE,
                Content::Seal { position, previous, server: key(named).public() },
            );
        }
        let succession = self.target.groups[&self.id].charge.incoming().unwrap().succession.clone();
        self.send(Then::Activate(Handoff::release(succession, &key(TENURE))))
    }

    /// The target's copy, as a start or a refill makes it anew from its streams.
    fn reopen(&mut self) {
        let Group { charge, streams, .. } = (*self.target.groups[&self.id]).clone();
        self.target = view_of(Group::with_streams(charge, streams));
    }
}

#[test]
fn a_copy_is_ready_only_if_its_streams_agree_with_each_other_and_with_the_chain() {
    type Change = fn(&mut Handing);
    let remove_guest: Change = |it| {
        it.commit(it.circle, TENURE, Content::Removal { user: key(GUEST).public() });
    };
    let pass_ownership: Change = |it| {
        let user = key(GUEST).public();
        let record = Some(key(OWNER).sign(it.source.charge.chain.owner_change(user)));
        it.commit(it.id.group.stream(), OWNER, Content::PassOwnership { user, record });
    };
    let cases: [(&str, &[Change], bool); 5] = [
        ("a stranger in a circle", &[Handing::add_stranger], false),
        ("a circle ahead of its group", &[Handing::add_stranger, |it| it.admit(STRANGER)], true),
        ("a kick with no removal", &[Handing::kick_guest], false),
        ("a group ahead of its circle", &[Handing::kick_guest, remove_guest], true),
        ("an owner whom the chain lacks", &[pass_ownership], false),
    ];
    for ((why, changes, is_sound), reopens) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        run(async {
            let mut handing = Handing::new();
            for change in changes {
                change(&mut handing);
                assert!(handing.send(Then::Wait), "{why}");
                if reopens {
                    handing.reopen();
                }
            }
            assert_eq!(handing.make_ready(), is_sound, "{why}");
            assert!(!is_sound || handing.activate(SERVER), "{why}");
        });
    }
}

#[test]
fn nothing_but_the_seals_may_follow_the_heads_that_were_ready() {
    run(async {
        let mut handing = Handing::new();
        assert!(handing.make_ready());
        handing.add_stranger();
        assert!(!handing.activate(SERVER));
    });
}

#[test]
fn a_seal_must_name_the_server_that_follows_it() {
    run(async {
        let mut handing = Handing::new();
        assert!(handing.make_ready());
        assert!(!handing.activate(STRANGER));
    });
}
