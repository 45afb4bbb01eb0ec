//! States that only a badly timed source of a handoff brings about.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Chain, Content, Entry, FORMAT_2, Policy, Profile, StreamId, Time,
};

use crate::fixture::*;
use crate::history::Stream;
use crate::*;

const NOW: Time = 1_000_000;

fn view_of(group: Group) -> View {
    View { groups: [(group.id(), Arc::new(group))].into_iter().collect(), ..View::default() }
}

/// A stream that `who` created at `time`: the group-wide one if that is the owner, or else a circle.
fn created(chain: &Chain, who: u8, time: Time) -> (StreamId, Arc<Stream>) {
    let (group, profile) = (chain.group(), Profile::default());
    let content = Content::Create { name: "stream".into(), history: Policy::Full, profile };
    let named = if who == OWNER { group.stream() } else { StreamId::ZERO };
    let entry = Entry::sign_in(FORMAT_2, &key(who), group, named, [0; 16], time, content);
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
    let tenure = TenureState::new(id, 0, chain, key(TENURE), Phase::Serving);
    let mut view = view_of(Group::with_streams(Arc::new(tenure), streams.into_iter().collect()));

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
    assert_eq!(sealed.map(|header| (header.position, header.time)), Ok((5, ahead)));
}

#[test]
fn a_circle_that_an_earlier_release_left_with_no_owner_gets_one_when_it_is_needed() {
    let chain = chain();
    let (id, streams) =
        (TenureId::current(&chain), [OWNER, GUEST].map(|it| created(&chain, it, NOW)));
    let circle = streams[1].0;
    let tenure = TenureState::new(id, 0, chain, key(TENURE), Phase::Serving);
    let mut view = view_of(Group::with_streams(Arc::new(tenure), streams.into_iter().collect()));
    let mut write = |format, who, content| {
        let entry = Entry::sign_in(FORMAT_2, &key(who), id.group, circle, [1; 16], NOW, content);
        let hashes = entry.hashes(id.group, circle);
        let writes =
            vec![Write { addressed: Addressed { stream: circle, entry }, hashes, cited: None }];
        let command = Command::Write { tenure: id, writes, salt: [0; 16] };
        view.replay_as(format);
        view.apply(NOW, command, &mut Changes::default());
        view.groups[&id].streams[&circle].size()
    };
    write(2, GUEST, Content::Offer { user: key(OWNER).public() });
    write(2, OWNER, Content::Accept);
    assert_eq!(write(2, GUEST, Content::Leave), 4);
    assert_eq!(write(3, OWNER, Content::Ban { user: key(GUEST).public() }), 6);
}

#[test]
fn a_log_holds_only_so_many_copies_and_still_takes_a_later_attempt_of_one() {
    use guildhall_protocol::{Charter, Genesis, Hint, RECORD_VERSION, Succession};

    let mut view = View::default();
    let (owner, server, tenure) = (key(OWNER), key(SERVER), key(TENURE));
    let mut is_accepted = |number: usize, attempt| {
        let (version, salt) = (RECORD_VERSION, (number as u128).to_le_bytes());
        let charter = Charter { version, owner: owner.public(), server: server.public(), salt };
        let chain = Chain::found(Genesis::sign(owner.sign(charter), tenure.public(), &server));
        let known = Known::from(Arc::new(chain.unwrap()));
        let order = owner.sign(known.chain.order(server.public()));
        let succession = server.sign(Succession { order, key: tenure.public() });
        let source = Hint { server: server.public(), addresses: Vec::new() };
        let (id, incoming) = (known.tenure().next(), Incoming { source, succession, ready: None });
        let step = TargetStep::Accept { known, key: tenure.clone(), incoming };
        let command = Command::Target { tenure: id, attempt, step };
        matches!(view.apply(NOW, command, &mut Changes::default()), Outcome::Done)
    };
    assert!((0..target::COPIES_MAX).all(|number| is_accepted(number, 1)));
    assert_eq!([is_accepted(target::COPIES_MAX, 1), is_accepted(0, 2)], [false, true]);
}

#[test]
fn a_halt_that_comes_behind_a_release_leaves_the_seals_to_be_sent() {
    let (chain, server) = (chain(), key(SERVER).public());
    let (id, order) = (TenureId::current(&chain), key(OWNER).sign(chain.order(server)));
    let target = guildhall_protocol::Hint { server, addresses: Vec::new() };
    let attempt = Attempt { order, target, accepted: None };
    let released = Phase::Released { attempt, activated: false };
    let is_halted = |phase, older_format| {
        let tenure = TenureState::new(id, 0, chain.clone(), key(TENURE), phase);
        let mut view = View { older_format, ..view_of(Group::new(tenure)) };
        let halt = Command::Halt { tenure: id, halt: Halt::LostCommits };
        view.apply(NOW, halt, &mut Changes::default());
        matches!(view.groups[&id].tenure.phase, Phase::Halted(_))
    };
    assert!(is_halted(Phase::Serving, None) && !is_halted(released.clone(), None));
    assert!(is_halted(released, Some(2)), "an earlier release's log replays as it did");
}

#[test]
fn a_command_says_which_format_it_is_in() {
    for (format, newer) in [(2, None), (FORMAT, None), (7, None), (8, Some(8))] {
        let mut bytes = Command::Tick.encode().to_vec();
        bytes[1] = format;
        if format < 5 {
            bytes.remove(2);
        }
        assert_eq!(Command::newer_format(&bytes), newer);
        assert_eq!(Command::decode(&bytes).ok().map(|it| it.0), newer.is_none().then_some(format));
    }
}

#[test]
fn data_of_an_earlier_format_shows_a_lost_circle_from_an_erased_one() {
    let (chain, id) = (chain(), TenureId::current(&chain()));
    let stored = |founders: &[u8]| {
        let streams = founders.iter().map(|who| created(&chain, *who, NOW)).collect();
        let tenure = TenureState::new(id, 0, chain.clone(), key(TENURE), Phase::Serving);
        view_of(Group::with_streams(Arc::new(tenure), streams))
    };
    let (backup, mut rolled_back) = (stored(&[OWNER, GUEST]), stored(&[OWNER]));
    assert!(rolled_back.first_loss_since(&backup).is_some());
    let mut honest = backup.clone();
    for view in [&mut honest, &mut rolled_back] {
        view.apply(NOW, Command::Tick, &mut Changes::default());
    }
    honest.group_mut(id).unwrap().streams.remove(&created(&chain, GUEST, NOW).0).unwrap();
    assert_eq!(honest.first_loss_since(&backup), None);
    assert!(rolled_back.first_loss_since(&backup).is_some());
}

#[test]
fn a_dormant_circle_is_erased_after_thirty_days() {
    let (chain, user) = (chain(), key(GUEST).public());
    let (id, streams) =
        (TenureId::current(&chain), [OWNER, GUEST].map(|it| created(&chain, it, NOW)));
    let circle = streams[1].0;
    let tenure = TenureState::new(id, 0, chain, key(TENURE), Phase::Serving);
    let mut view = view_of(Group::with_streams(Arc::new(tenure), streams.into_iter().collect()));
    let mut changes = Changes::default();
    view.sequencer(id, [0; 16], &mut changes).unwrap().remove_from_circles(user, true);
    let last = NOW + guildhall_protocol::limits::DORMANT_S;
    for (now, is_spent) in [(last, false), (last + 1, true)] {
        assert_eq!(
            view.groups[&id].spent_circles(&crate::LogTime::certain(now)) == [[circle]],
            is_spent
        );
        view.apply(now, Command::Sweep { tenure: id, circles: vec![circle] }, &mut changes);
        assert_eq!(view.groups[&id].streams.contains_key(&circle), !is_spent);
        assert_eq!(view.groups[&id].circles_of(&user).is_empty(), is_spent);
    }
}

#[test]
fn a_restart_holds_a_group_that_has_a_stream_with_no_jump_left_and_its_reopening_gives_more() {
    let (chain, mut changes) = (chain(), Changes::default());
    let (id, (stream, wide)) = (TenureId::current(&chain), created(&chain, OWNER, NOW));
    let tenure = TenureState::new(id, 0, chain, key(TENURE), Phase::Serving);
    let mut view = view_of(Group::with_streams(Arc::new(tenure), imbl::OrdMap::unit(stream, wide)));
    for jumps in 0..=guildhall_protocol::limits::JUMPS_MAX {
        assert!(view.groups[&id].tenure.governs());
        assert_eq!(view.groups[&id].streams[&stream].jumps().len(), jumps);
        let (term, salt) = (jumps as u64, u128::to_le_bytes(jumps as u128));
        let restarted = Command::Restarted { branch: 1, term, salt, keeps_leases: false };
        view.apply(NOW, restarted, &mut changes);
        view.make_jumps(id, &mut changes);
    }
    assert!(!view.groups[&id].tenure.governs());

    view.apply(NOW, Command::Learn(crate::fixture::chain().into()), &mut changes);
    let (old, server) = (crate::fixture::chain(), key(SERVER).public());
    let order = key(OWNER).sign(old.loss_order(server));
    let loss = key(SERVER).sign(old.loss((server, key(STRANGER).public()), 1, 0, Some(order)));
    let known =
        Arc::new((*old).clone().appended(&[guildhall_protocol::Record::Loss(loss)]).unwrap())
            .into();
    let (key, missing, keys) = (key(STRANGER), <_>::default(), Vec::new());
    view.apply(
        NOW,
        Command::DeclareLoss { known, key, salt: [0; 16], missing, keys },
        &mut changes,
    );
    let restarted = Command::Restarted { branch: 2, term: 1, salt: [7; 16], keeps_leases: false };
    view.apply(NOW, restarted, &mut changes);
    view.make_jumps(id.next(), &mut changes);
    let group = &view.groups[&id.next()];
    assert!(group.tenure.governs(), "K2413: it is held again");
    assert_eq!(group.streams[&stream].jumps().len(), guildhall_protocol::limits::JUMPS_MAX + 1);
}
