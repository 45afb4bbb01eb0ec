//! What a stream's final history means. It shares no logic with the protocol's fold.

use std::collections::BTreeMap;
use std::ops::Range;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Class, Content, Entry, GroupId, Member, Policy, Profile, PublicKey, Role, Setting, Settings,
    StreamId,
};

/// The state after a commit.
#[derive(Clone, Default)]
pub struct State {
    pub settings: Settings,
    pub roster: BTreeMap<PublicKey, Member>,
}

pub struct History {
    pub group: GroupId,
    pub commits: Vec<Commit>,
    /// Each state with the position from which it holds.
    states: Vec<(u64, State)>,
    /// For each position, the first purge that covers it.
    purged_by: Vec<Option<u64>>,
    /// What each user could read at some time: from a floor through their removal.
    readable: BTreeMap<PublicKey, Vec<Range<u64>>>,
}

pub type Histories = BTreeMap<StreamId, History>;

impl History {
    pub fn new(group: GroupId, commits: Vec<Commit>) -> Self {
        let (mut states, mut purged_by) = (Vec::new(), vec![None; commits.len()]);
        let (mut state, mut readable) = (State::default(), BTreeMap::<_, Vec<Range<u64>>>::new());
        for commit in commits.iter().filter(|commit| commit.header().class != Class::Message) {
            let (position, Some(entry)) = (commit.position(), commit.entry()) else { continue };
            for covered in covered(&entry.content).into_iter().flatten() {
                if commits[covered as usize].header().class == Class::Message {
                    purged_by[covered as usize].get_or_insert(position);
                }
            }
            let before = state.roster.clone();
            state.apply(entry, position, commit.header().time);
            for (user, member) in state.roster.iter().filter(|(user, _)| !before.contains_key(user))
            {
                readable.entry(*user).or_default().push(member.floor..u64::MAX);
            }
            for user in before.keys().filter(|user| !state.roster.contains_key(user)) {
                let stay = readable.get_mut(user).and_then(|stays| stays.last_mut());
                stay.expect("they entered").end = position + 1;
            }
            states.push((position, state.clone()));
        }
        Self { group, commits, states, purged_by, readable }
    }

    pub fn size(&self) -> u64 {
        self.commits.len() as u64
    }

    pub fn state(&self, position: u64) -> &State {
        &self.states[self.states.partition_point(|(from, _)| *from <= position) - 1].1
    }

    pub fn purged_by(&self, position: u64) -> Option<u64> {
        self.purged_by[position as usize]
    }

    pub fn could_read(&self, user: &PublicKey, position: u64) -> bool {
        self.readable
            .get(user)
            .is_some_and(|stays| stays.iter().any(|stay| stay.contains(&position)))
    }

    /// Whether `user` is a member at `position` and at every later one.
    pub fn stays_from(&self, user: &PublicKey, position: u64) -> bool {
        self.state(self.size()).roster.get(user).is_some_and(|member| member.joined <= position)
    }
}

fn covered(content: &Content) -> Vec<Range<u64>> {
    match *content {
        Content::Purge { ref ranges } => ranges.clone(),
        Content::Retract { position, .. } => Vec::from([position..position + 1; 1]),
        Content::Expire { before, .. } => Vec::from([0..before; 1]),
        _ => Vec::new(),
    }
}

impl State {
    fn apply(&mut self, entry: &Entry, position: u64, time: u32) {
        if let Content::Create { name, history, .. } = &entry.content {
            self.settings.format = entry.version;
            self.set(&Setting::Name(name.clone()), position);
            self.set(&Setting::History(*history), position);
        }
        let floor = self.settings.full_since.unwrap_or(position);
        let member = |role, profile: &Profile| Member {
            role,
            joined: position,
            joined_at: time,
            floor,
            profile: profile.clone(),
            demoted: None,
        };
        let (roster, author) = (&mut self.roster, entry.author);
        match &entry.content {
            Content::Create { profile, .. } => {
                drop(roster.insert(author, member(Role::Owner, profile)))
            }
            Content::Join { profile, .. } => {
                drop(roster.insert(author, member(Role::Member, profile)))
            }
            Content::Add { user } => {
                drop(roster.insert(*user, member(Role::Member, &Profile::default())))
            }
            Content::Accept => {
                drop(roster.insert(author, member(Role::Member, &Profile::default())))
            }
            Content::Leave => drop(roster.remove(&author)),
            Content::Kick { user } | Content::Ban { user } | Content::Removal { user } => {
                drop(roster.remove(user))
            }
            Content::SetRole { user, role } => {
                roster.entry(*user).and_modify(|it| {
                    it.role = *role;
                    if *role == Role::Member && entry.version > 1 {
                        it.demoted = Some(position);
                    }
                });
            }
            Content::SetProfile(profile) => {
                roster.entry(author).and_modify(|it| it.profile = profile.clone());
            }
            Content::PassOwnership { user, .. } => {
                roster.entry(author).and_modify(|it| it.role = Role::Moderator);
                roster.entry(*user).and_modify(|it| it.role = Role::Owner);
            }
            Content::Set(setting) => self.set(setting, position),
            Content::Upgrade => self.settings.format = entry.version,
            Content::Close(closing) => self.settings.closed = Some(*closing),
            Content::Seal { .. } => self.settings.seal = Some(position),
            _ => {}
        }
    }

    fn set(&mut self, setting: &Setting, position: u64) {
        let settings = &mut self.settings;
        match setting.clone() {
            Setting::Name(name) => settings.name = name,
            Setting::Topic(topic) => settings.topic = topic,
            Setting::History(Policy::Full) => _ = settings.full_since.get_or_insert(position),
            Setting::History(Policy::SinceJoin) => settings.full_since = None,
            Setting::RetentionS(seconds) => settings.retention_s = seconds,
            Setting::KeysOpen(open) => settings.keys_open = open,
            Setting::Key { name, value: Some(value) } => drop(settings.keys.insert(name, value)),
            Setting::Key { name, value: None } => drop(settings.keys.remove(&name)),
        }
    }
}
