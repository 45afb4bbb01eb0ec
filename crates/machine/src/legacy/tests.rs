//! Commands of format 5 that later rules would apply otherwise.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Content, Entry, FORMAT_3, InviteTerms, Policy, Record, Refusal, Role, StreamId, Time,
};

use crate::fixture::*;
use crate::*;

const NOW: Time = 1_000_000;

fn id() -> TenureId {
    TenureId::current(&chain())
}

fn wide() -> StreamId {
    id().group.stream()
}

fn entry(who: u8, content: Content) -> Entry {
    Entry::sign_in(FORMAT_3, &key(who), id().group, wide(), [0; 16], NOW, content)
}

fn invite(by: u8, uses: Option<u32>) -> Entry {
    let terms = InviteTerms { expires: NOW + 100, uses };
    entry(OWNER, Content::Invite { key: key(by).public(), terms })
}

struct Log(View);

impl Log {
    /// With a group.
    fn new() -> Self {
        let mut log = Self(View::default());
        log.0.replay_as(5);
        log.apply(Command::Found { known: chain().into(), key: key(TENURE) });
        log.create(wide(), "group");
        log
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.0.apply(NOW, command, &mut Changes::default())
    }

    fn try_write(&mut self, stream: StreamId, entry: Entry) -> Written {
        let hashes = entry.hashes(id().group, stream);
        let writes = vec![Write { addressed: Addressed { stream, entry }, hashes, cited: None }];
        match self.apply(Command::Write { tenure: id(), writes, salt: [0; 16] }) {
            Outcome::Written(written) => written[0],
            other => panic!("{other:?}"),
        }
    }

    fn write(&mut self, stream: StreamId, entry: Entry) {
        let written = self.try_write(stream, entry);
        assert!(matches!(written, Written::New(_)), "{written:?}");
    }

    /// A circle, if `stream` is zero.
    fn create(&mut self, stream: StreamId, name: &str) -> StreamId {
        let (name, history, profile) = (name.into(), Policy::Full, <_>::default());
        let create = entry(OWNER, Content::Create { name, history, profile });
        let stream = if stream == wide() { stream } else { create.circle(id().group) };
        self.write(stream, create);
        stream
    }
}

#[test]
fn a_loss_commits_no_missing_texts_if_one_list_cannot_hold_them() {
    let mut log = Log::new();
    for number in 0..4100_u32 {
        let body = number.to_le_bytes().to_vec().into();
        log.write(wide(), entry(OWNER, Content::Message { content_type: "text".into(), body }));
    }
    log.0.hold(&mut Changes::default());

    let (old, server) = (chain(), key(SERVER).public());
    let order = key(OWNER).sign(old.loss_order(server));
    let loss = key(SERVER).sign(old.loss((server, key(STRANGER).public()), 1, 0, Some(order)));
    let known = Arc::new((*old).clone().appended(&[Record::Loss(loss)]).unwrap()).into();
    let odd = (0..2049).map(|at| 2 * at + 1..2 * at + 2).collect();
    let missing = [(wide(), odd)].into();
    let (key, keys) = (key(STRANGER), Vec::new());
    log.apply(Command::DeclareLoss { known, key, salt: [0; 16], missing, keys });
    assert_eq!(log.0.groups[&id().next()].streams[&wide()].size(), 1 + 4100 + 1);
}

#[test]
fn a_moderators_purge_of_the_first_name_is_not_allowed_even_if_its_slot_was_not_read() {
    let (mut log, user) = (Log::new(), key(GUEST).public());
    log.write(wide(), invite(INVITE, None));
    let join = Content::join(id().group, wide(), &key(INVITE), user, <_>::default());
    log.write(wide(), entry(GUEST, join));
    log.write(wide(), entry(OWNER, Content::SetRole { user, role: Role::Moderator }));
    let purge = entry(GUEST, Content::Purge { ranges: std::iter::once(0..1).collect() });
    let written = log.try_write(wide(), purge);
    assert!(matches!(written, Written::Refused(Refusal::NotAllowed)), "{written:?}");
}

#[test]
fn an_invite_is_tied_to_a_limited_first_whose_key_is_also_an_unlimited_invite() {
    let mut log = Log::new();
    let [first, later] = ["first", "later"].map(|name| log.create(StreamId::ZERO, name));
    log.write(wide(), invite(INVITE, None));
    log.write(first, invite(INVITE, Some(1)));
    log.write(later, invite(STRANGER, Some(1)).tied_to(&key(INVITE).public()));
    let join =
        Content::join(id().group, later, &key(STRANGER), key(GUEST).public(), <_>::default());
    assert!(log.0.groups[&id()].is_tied(&Addressed { stream: later, entry: entry(GUEST, join) }));
}
