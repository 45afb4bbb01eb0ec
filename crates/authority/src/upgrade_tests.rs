//! Groups that release 0.1.0 left, met by this one.

use std::path::Path;
use std::sync::Arc;

use guildhall_machine::fixture::*;
use guildhall_machine::history::Archive;
use guildhall_machine::*;
use guildhall_protocol::limits::{CIRCLES_MAX, DEADLINE_S_MAX, SNAPSHOT_STREAMS_MAX};
use guildhall_protocol::{
    Addressed, Content, Entry, FORMAT_3, FORMAT_4, Header, InviteTerms, Policy, Profile, Refusal,
    Role, StreamId, Time,
};
use guildhall_store::PackStore;
use guildhall_testhost::{World, run};

use crate::Cut;

struct Log {
    view: View,
    id: TenureId,
    /// Of the entries. The commands that carry them are of the first release that had it.
    format: u8,
    time: Time,
    salts: u128,
}

impl Log {
    /// The owner's group in format 1, with an invite by which the guest has joined.
    fn new() -> Self {
        let (chain, mut view) = (chain(), View::default());
        let id = TenureId::current(&chain);
        let tenure = TenureState::new(id, 0, chain, key(TENURE), Phase::Serving);
        view.groups.insert(id, Arc::new(Group::new(tenure)));
        let mut log = Self { view, id, format: 1, time: 1_000_000, salts: 0 };
        log.write(OWNER, log.main(), create()).unwrap();
        log.write(OWNER, log.main(), invite(INVITE)).unwrap();
        log.join(GUEST, log.main(), INVITE).unwrap();
        log
    }

    fn main(&self) -> StreamId {
        self.id.group.stream()
    }

    fn group(&self) -> &Arc<Group> {
        &self.view.groups[&self.id]
    }

    /// A creation for `StreamId::ZERO` goes to the circle that it names.
    fn write(&mut self, who: u8, stream: StreamId, content: Content) -> Result<Header, Refusal> {
        self.salts += 1;
        let (group, salt) = (self.id.group, self.salts.to_le_bytes());
        let entry = Entry::sign_in(self.format, &key(who), group, stream, salt, self.time, content);
        let stream = if stream == StreamId::ZERO { entry.circle(group) } else { stream };
        self.submit(stream, entry)
    }

    fn submit(&mut self, stream: StreamId, entry: Entry) -> Result<Header, Refusal> {
        let (hashes, salt) = (entry.hashes(self.id.group, stream), entry.salt);
        let writes = vec![Write { addressed: Addressed { stream, entry }, hashes, cited: None }];
        self.view.replay_as(match self.format {
            FORMAT_3 => 5,
            FORMAT_4 => FORMAT,
            earlier => earlier,
        });
        match &self.apply(Command::Write { tenure: self.id, writes, salt }) {
            Outcome::Written(written) => match written[0] {
                Written::New(header) => Ok(header),
                Written::Refused(refusal) => Err(refusal),
                Written::Earlier(_) => unreachable!("each entry has its own salt"),
            },
            outcome => panic!("{outcome:?}"),
        }
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.view.apply(self.time, command, &mut Changes::default())
    }

    fn join(&mut self, who: u8, stream: StreamId, invite: u8) -> Result<Header, Refusal> {
        let (user, profile) = (key(who).public(), Profile::default());
        self.write(who, stream, Content::join(self.id.group, stream, &key(invite), user, profile))
    }

    fn circle(&mut self, who: u8) -> StreamId {
        self.write(who, StreamId::ZERO, create()).unwrap().stream
    }

    fn format_of(&self, stream: StreamId) -> u8 {
        self.group().streams[&stream].state().settings.format
    }

    /// The same group as a restart finds it.
    fn restarted(&self) -> Self {
        let (host, directory) = (World::new(1).node("disk:0").start(None), Path::new("/data"));
        let store = PackStore::open(host.disk.clone(), directory, directory).unwrap();
        let archive = Archive::new(Arc::new(store));
        save(&archive, &self.view, &View::default(), Vec::new(), true).unwrap();
        Self { view: load(&archive).unwrap().0, ..*self }
    }
}

fn create() -> Content {
    Content::Create { name: "stream".into(), history: Policy::Full, profile: Profile::default() }
}

fn invite(secret: u8) -> Content {
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    Content::Invite { key: key(secret).public(), terms }
}

fn message() -> Content {
    Content::Message { content_type: String::new(), body: "hello".into() }
}

#[test]
fn a_replica_that_restarted_makes_the_same_upgrade_as_one_that_did_not() {
    run(async {
        let (mut log, user) = (Log::new(), key(GUEST).public());
        let (main, [earlier, later]) = (log.main(), [20, 21]);
        let role = |role| Content::SetRole { user, role };
        for (who, content) in [
            (OWNER, role(Role::Moderator)),
            (GUEST, invite(earlier)),
            (OWNER, role(Role::Member)),
            (OWNER, role(Role::Moderator)),
            (GUEST, invite(later)),
        ] {
            log.write(who, main, content).unwrap();
            (0..50).for_each(|_| _ = log.write(OWNER, main, message()).unwrap());
        }
        // The old log's outcome stands.
        log.join(30, main, earlier).unwrap();
        let outcomes = [log.restarted(), log].map(|mut log| {
            log.format = 2;
            assert_eq!(log.join(STRANGER, main, earlier), Err(Refusal::InviteInvalid));
            log.join(STRANGER, main, later).unwrap()
        });
        assert_eq!(outcomes[0], outcomes[1]);
    });
}

#[test]
fn a_stream_is_upgraded_by_its_own_members_and_by_nothing_else() {
    let mut log = Log::new();
    let (main, [busy, idle]) = (log.main(), [log.circle(GUEST), log.circle(GUEST)]);
    log.format = 2;
    assert_eq!(log.write(OWNER, idle, message()), Err(Refusal::NoAccess));
    assert_eq!(log.write(GUEST, busy, message()).unwrap().position, 2);
    assert_eq!([main, busy, idle].map(|stream| log.format_of(stream)), [1, 2, 1]);
    log.write(OWNER, main, Content::Ban { user: key(GUEST).public() }).unwrap();
    assert_eq!([main, busy, idle].map(|stream| log.format_of(stream)), [2, 2, 1]);

    // Emptied in either format, a circle is kept for as long as an entry in it can be retried.
    let sweep = |log: &mut Log, seconds| {
        log.time += seconds;
        log.apply(Command::Sweep { tenure: log.id, circles: vec![main, busy, idle] });
        log.group().streams.len()
    };
    assert_eq!([sweep(&mut log, DEADLINE_S_MAX), sweep(&mut log, 1)], [3, 1]);
}

#[test]
fn a_stream_of_any_format_reaches_the_latest_in_steps_and_keeps_its_invites_and_offers() {
    for format in [1, 2] {
        let (mut log, user) = (Log::new(), key(GUEST).public());
        log.format = format;
        let (main, circle) = (log.main(), log.circle(OWNER));
        log.write(OWNER, main, message()).unwrap();
        let offered = log.write(OWNER, circle, Content::Offer { user }).is_ok();
        let size = log.group().streams[&main].size();
        log.format = FORMAT_3;
        let joined = log.join(STRANGER, main, INVITE).unwrap();
        assert_eq!(joined.position, size + u64::from(FORMAT_3 - format));
        assert_eq!(log.write(GUEST, circle, Content::Accept).is_ok(), offered);
        assert_eq!([main, circle].map(|it| log.format_of(it)), [3, if offered { 3 } else { 1 }]);
    }
}

#[test]
fn an_entry_of_format_3_that_waited_upgrades_its_stream_and_is_taken_but_begins_none() {
    let mut log = Log::new();
    log.format = FORMAT_3;
    let (main, group) = (log.main(), log.id.group);
    log.write(OWNER, main, message()).unwrap();
    let (size, time) = (log.group().streams[&main].size(), log.time);
    let waited = |stream, content| {
        Entry::sign_in(FORMAT_3, &key(OWNER), group, stream, [0xee; 16], time, content)
    };
    log.format = FORMAT_4;
    assert_eq!(log.submit(main, waited(main, message())).unwrap().position, size + 1);
    assert_eq!(log.format_of(main), FORMAT_4);
    let creation = waited(StreamId::ZERO, create());
    assert_eq!(log.submit(creation.circle(group), creation), Err(Refusal::Misplaced));
}

#[test]
fn a_member_whom_format_1_put_in_too_many_circles_is_served_the_earliest() {
    let (mut log, user) = (Log::new(), key(GUEST).public());
    let mut circles = Vec::new();
    for pest in [30, 31, 32] {
        log.join(pest, log.main(), INVITE).unwrap();
        for _ in 0..CIRCLES_MAX * 3 / 4 {
            log.time += 1;
            circles.push(log.circle(pest));
            log.write(pest, circles[circles.len() - 1], Content::Add { user }).unwrap();
        }
    }
    log.format = 2;
    let listed = |log: &Log| {
        let grants = Cut { group: log.group().clone(), time: log.time }.grants(user);
        Vec::from_iter(grants[1..].iter().map(|grant| grant.stream()))
    };
    assert_eq!(listed(&log), circles[..SNAPSHOT_STREAMS_MAX - 1]);
    assert_eq!(log.write(GUEST, StreamId::ZERO, create()), Err(Refusal::TooLarge));
    log.write(GUEST, circles[circles.len() - 1], message()).unwrap();
    log.write(GUEST, circles[0], Content::Leave).unwrap();
    assert_eq!(listed(&log), circles[1..SNAPSHOT_STREAMS_MAX]);
    log.write(OWNER, log.main(), Content::Kick { user }).unwrap();
    let is_in = |circle| log.group().streams[circle].state().roster.get(&user).is_some();
    assert!(log.group().circles_of(&user).is_empty() && !circles.iter().any(is_in));
}
