//! One run's use of a profile: the client, the groups that it opened, and saving them again.

use std::fs::File;
use std::sync::Arc;

use guildhall_client::{CallError, Client, Environment, Error, Fault, Group, Options};
use guildhall_host::{NetError, SystemClock, SystemRandom};
use guildhall_net::{HttpNet, NetOptions};
use guildhall_protocol::limits::{ADDRESSES_MAX, VAULT_NOTES_MAX};
use guildhall_protocol::verify::VerifiedSnapshot;
use guildhall_protocol::{Card, Evidence, GroupId, Hint, KeyError, Phrase, Problem, Refusal};
use rustix::fs::{FlockOperation, flock};
use tokio::time::timeout;

use crate::failure::{Failure, Kind, OrFail, Outcome};
use crate::group_file::GroupFile;
use crate::joins::SavedJoins;
use crate::keys::{Reach, SavedKeys};
use crate::names::Search;
use crate::output::Output;
use crate::phrase_input::read_phrase;
use crate::store::{Hold, Home, Store};
use crate::visit::{Place, Visit, check_name};

/// How often the home is asked where it is.
const CARD_PERIOD: std::time::Duration = std::time::Duration::from_secs(600);

struct Opened {
    group: Group,
    file: GroupFile,
    /// Whether that existed, or the group has been named since.
    is_kept: bool,
    /// The authority's, at the last load or save.
    card: Option<Card>,
    /// Whether the card has been asked for since then.
    is_located: bool,
    /// The number of the chain's last loss when it was loaded, if it had a chain.
    loss: Option<u32>,
}

/// See the module.
pub struct Account {
    pub output: Output,
    pub store: Store,
    /// The most to wait, and whether to go around the home.
    options: Options,
    opened: Vec<Opened>,
    home_lock: Option<File>,
    phrase: Option<Phrase>,
    /// Whether a call to the home had gone unanswered by the last save.
    has_home_failed: bool,
}

impl Account {
    pub fn new(output: Output, store: Store, options: Options) -> Self {
        let store = store.within(options.time_limit);
        let options = Options { joins: Arc::new(SavedJoins(store.clone(), output)), ..options };
        Self {
            output,
            store,
            options,
            opened: Vec::new(),
            home_lock: None,
            phrase: None,
            has_home_failed: false,
        }
    }

    /// Waits for its turn, which lasts until all is saved.
    pub fn hold_home(&mut self, hold: Hold) -> Outcome {
        let waiting = || self.output.note("Waiting for another command that uses this profile.");
        self.home_lock = self.store.hold_home(hold, waiting)?;
        Ok(())
    }

    /// Turns a [`Hold::Change`] into a [`Hold::Keep`].
    pub fn share_home(&self) -> Outcome {
        let share = |lock| flock(lock, FlockOperation::NonBlockingLockShared);
        self.home_lock.iter().try_for_each(share).cannot("keep the profile's home")
    }

    /// Ends that turn early.
    pub fn release_home(&mut self) {
        self.home_lock = None;
    }

    pub fn joins(&self) -> SavedJoins {
        SavedJoins(self.store.clone(), self.output)
    }

    /// The user's keys.
    pub fn keys(&self) -> Outcome<SavedKeys> {
        self.store.keys()?.ok_or_else(|| {
            Failure::local(format_args!("there is no key at {}", self.store.key_file().display()))
                .next("guildhall key new, or `key restore`, or name your profile with --profile")
        })
    }

    /// Makes a key if there is none, for the commands that a new user starts with.
    pub fn ensure_key(&self) -> Outcome {
        if self.store.keys()?.is_none() {
            self.store.create_keys()?;
            self.output.note(format_args!("Made your key, {}.", self.store.key_file().display()));
        }
        Ok(())
    }

    /// Reads the recovery phrase, once, for all of this command's clients.
    pub fn ask_for_phrase(&mut self) -> Outcome<Phrase> {
        let phrase = self.phrase.take().map_or_else(read_phrase, Ok)?;
        Ok(self.phrase.insert(phrase).clone())
    }

    pub fn given_phrase(&self) -> Option<&Phrase> {
        self.phrase.as_ref()
    }

    /// Asks the user to add a recovery phrase or to save it, if they have not.
    pub fn prompt(&self) {
        self.keys().ok().and_then(|keys| keys.prompt()).inspect(|line| self.output.note(line));
    }

    /// Every saved group, by its id alone if its file cannot be read. They are not [opened](Self::open),
    /// and so not saved again.
    pub fn saved_groups(&self, client: &Client) -> Outcome<Vec<Group>> {
        let group = |(id, _)| match self.store.group(id) {
            Ok(saved) => saved.map(|saved| client.restore(saved.state)),
            Err(_) => Some(client.group(id, &[])),
        };
        Ok(self.groups()?.into_iter().filter_map(group).collect())
    }

    /// Adds what `group` has verified to its file, if it has one or `is_wanted`.
    pub fn merge_group(&self, group: &Group, is_wanted: bool) -> Outcome {
        if !self.store.group(group.id()).is_ok_and(|saved| saved.is_some() || is_wanted) {
            return Ok(());
        }
        let file = GroupFile::new(self.store.clone(), group.id());
        group.keep_in(file.clone());
        file.save(group)
    }

    /// Ends a command that has given the user a group or a home, which is to list all their groups.
    pub async fn deposit(&mut self) {
        if let Err(Failure { kind, cause, .. }) = self.list_groups().await
            && kind != Kind::Local
        {
            self.output.warn(format_args!(
                "your home has not listed your groups for your recovery phrase: {cause}; later: guildhall key sync"
            ));
        }
    }

    /// Has the home list the saved groups. That stays due until it has answered.
    pub async fn list_groups(&mut self) -> Outcome {
        self.set_list_due(true);
        self.save()?;
        let client = self.client(None)?;
        let groups = self.saved_groups(&client)?;
        let deposit = client.deposit(&client.options().name, &groups);
        let answer = match timeout(self.options.outage_limit, deposit).await {
            Ok(Err(error)) if is_overflow(&error, groups.len()) => {
                self.output.warn(OVERFLOW);
                Ok(())
            }
            Ok(answer) => answer.map_err(Failure::from),
            Err(_) => Err(Failure::new(Kind::Unreachable, "it has not answered in time")),
        };
        self.set_list_due(answer.as_ref().is_err_and(|failure| failure.kind != Kind::Refused));
        answer
    }

    /// Notes whether a later command must deposit. A profile that cannot be written holds nothing up.
    pub fn set_list_due(&self, is_due: bool) {
        let is_news =
            |it: SavedKeys| it.keyring.recovery().is_some() && it.reach.is_list_due != is_due;
        if self.keys().is_ok_and(is_news) && self.store.home().is_ok_and(|it| it.is_some()) {
            _ = self.store.update_reach(|reach| reach.is_list_due = is_due);
        }
    }

    /// Repeats a deposit that is due, unless the home has failed this command too.
    async fn deposit_if_due(&mut self) {
        let is_due = !self.options.direct && self.keys().is_ok_and(|it| it.reach.is_list_due);
        if is_due && self.save().is_ok() && !self.has_home_failed {
            self.deposit().await;
        }
    }

    /// Takes the home's addresses from its card. What fails here is the command's to find and tell.
    pub async fn ask_home_for_card(&self) {
        let Ok(client) = self.client(None) else { return };
        let Some(home) = client.profile().home else { return };
        let former = self.store.home_card().filter(|it| it.hint.server == home);
        let asked = timeout(self.options.outage_limit, client.home_card()).await;
        // A replica that has not heard of the last change has an earlier one.
        let is_later = |it: &Card| former.as_ref().is_none_or(|old| old.serial < it.serial);
        let card = asked.ok().and_then(Result::ok).filter(is_later);
        if card.as_ref().is_none_or(|it| follow_home(&self.store, former.clone(), it).is_ok()) {
            _ = self.store.set_home_card(card.or(former).as_ref());
        }
    }

    /// The same once in a while, after a command that has worked and may have gone through the home.
    pub async fn keep_up_with_home(&mut self) {
        let is_due = !self.options.direct
            && !self.opened.is_empty()
            && self.store.is_home_older(CARD_PERIOD);
        if is_due && self.save().is_ok() && !self.has_home_failed {
            self.ask_home_for_card().await;
        }
    }

    /// Until a former home has the way to this one, a replacement from there misses the groups that
    /// name this. It takes the phrase.
    pub async fn tell_former_homes(&mut self) -> Outcome {
        let (SavedKeys { keyring, reach, .. }, client) = (self.keys()?, self.client(None)?);
        if !reach.is_move_untold || keyring.recovery().is_none() {
            return Ok(());
        }
        let untold = client.tell_former_homes().await;
        self.store.update_reach(|reach| {
            let has_home = client.options().home.is_some();
            reach
                .former_homes
                .retain(|it| !has_home || untold.iter().any(|(own, _)| *own == it.server));
            reach.is_move_untold = !untold.is_empty();
        })?;
        for (server, error) in untold {
            let next = match client.options().home {
                Some(_) => "your new home goes on calling it",
                None => "later run `guildhall --phrase key sync` here",
            };
            self.output.warn(format_args!(
                "your former home {server:.12} was not told: {}; {next}. If it is gone for good, run \
                 on each of your other devices: guildhall key restore SERVER",
                Failure::from(error).cause
            ));
        }
        Ok(())
    }

    /// Has this command's clients say that the user has never had a vault.
    pub fn as_newcomer(&mut self) -> &Self {
        self.options.is_first_home = true;
        self
    }

    /// A client that goes by `name`, or else by the user's handle.
    pub fn client(&self, name: Option<String>) -> Outcome<Client> {
        self.client_at(self.store.home()?, name)
    }

    /// As [`Account::client`], with a home that need not be the saved one.
    pub fn client_at(&self, home: Option<Home>, name: Option<String>) -> Outcome<Client> {
        let (home, handle) = home.map(|home| (home.server, home.handle)).unzip();
        let keyring = self.keys()?.unlocked(self.phrase.clone())?;
        Ok(Client::new(keyring, environment(), self.options(home, name.or(handle))))
    }

    /// This command's options for a client.
    pub fn options(&self, home: Option<Hint>, name: Option<String>) -> Options {
        let keys = self.keys().ok();
        let protects_ownership = keys.as_ref().is_some_and(|keys| keys.unsaved_phrase.is_none());
        let Reach { former_homes, may_lack_groups, has_unfollowed_groups, .. } =
            keys.map(|it| it.reach).unwrap_or_default();
        Options {
            may_lack_groups: may_lack_groups || has_unfollowed_groups && home.is_some(),
            home,
            former_homes,
            name: name.unwrap_or_default(),
            protects_ownership,
            ..self.options.clone()
        }
    }

    /// Every saved group's id and name. One whose file cannot be read has only its id.
    pub fn groups(&self) -> Outcome<Vec<(GroupId, String)>> {
        let named = |(id, name): (GroupId, Outcome<String>)| {
            let warn = |failure: &Failure| {
                let mend = format!("restore it from a backup, or: guildhall group forget {id:.8}");
                self.output.warn(format_args!("{}; {mend}", failure.cause));
            };
            (id, name.inspect_err(warn).unwrap_or_default())
        };
        Ok(self.store.groups()?.into_iter().map(named).collect())
    }

    /// The saved group with this name or id prefix.
    pub fn find_group(&self, wanted: &str) -> Outcome<GroupId> {
        let mut search = Search::new("group", wanted);
        self.groups()?.iter().for_each(|(id, name)| search.offer(*id, name));
        search.finish("group list")
    }

    /// The group as it was saved, or else as `fresh` makes it.
    pub fn open(
        &mut self,
        client: &Client,
        id: GroupId,
        fresh: impl FnOnce() -> Group,
    ) -> Outcome<Group> {
        let (saved, file) = (self.store.group(id)?, GroupFile::new(self.store.clone(), id));
        let is_kept = saved.is_some();
        let group = match saved {
            Some(saved) => client.restore_from(file.clone(), saved.state),
            None => {
                let group = fresh();
                group.keep_in(file.clone());
                group
            }
        };
        self.opened.push(Opened::new(&group, file, is_kept));
        Ok(group)
    }

    /// Whether the profile's home is still the one that `group` was opened with.
    pub fn has_home_of(&self, group: &Group) -> Outcome<bool> {
        self.store.has_home(group.client().profile().home)
    }

    /// The group that was opened last, by way of the profile's present home. It keeps this run's read
    /// positions, since the saved ones may be those of a command that has read further.
    pub fn reopen(&mut self) -> Outcome<Group> {
        self.save()?;
        let client = self.client(None)?;
        let mut own = self.opened.pop().expect("a group is open").group.state();
        if let Some(saved) = self.store.group(own.id())? {
            own.merge(saved.state.with_cursors([], []));
        }
        let file = GroupFile::new(self.store.clone(), own.id());
        let group = client.restore_from(file.clone(), own);
        self.opened.push(Opened::new(&group, file, true));
        Ok(group)
    }

    /// The current, verified state of `place`, which has members of its own.
    pub async fn visit(&mut self, place: &Place) -> Outcome<Visit> {
        let visit = Some(self.visit_any(place).await?).filter(|it| it.channel.is_none());
        visit.ok_or_else(|| {
            Failure::usage("a channel has the group's members, roles and invites")
                .next("name GROUP")
        })
    }

    /// The same for any place, a channel too.
    pub async fn visit_any(&mut self, place: &Place) -> Outcome<Visit> {
        let mut visit = self.visit_named(&place.group).await?;
        if let Some(wanted) = &place.circle {
            visit.enter(wanted).await?;
        }
        Ok(visit)
    }

    /// As [`Account::visit`], for a group-wide stream.
    pub async fn visit_named(&mut self, group: &str) -> Outcome<Visit> {
        let visit = self.visit_group(self.find_group(group)?, &[]).await?;
        check_name(group, &visit.snapshot).map(|()| visit)
    }

    /// The same by id, with more servers to ask.
    pub async fn visit_group(&mut self, id: GroupId, hints: &[Hint]) -> Outcome<Visit> {
        let client = self.client(None)?;
        let group = self.open(&client, id, || client.group(id, &[]))?;
        hints.iter().for_each(|hint| group.add_hint(hint.clone()));
        let snapshot = group.snapshot().await;
        // It knows the user, so a replacement must ask it which key it has.
        if let Err(Error::Refused(Refusal::WrongKey(_))) = snapshot {
            self.keep_group();
        }
        let snapshot = snapshot?;
        self.opened.last_mut().into_iter().for_each(|it| it.is_located = true);
        self.saw(&snapshot);
        self.deposit_if_due().await;
        Ok(Visit { group, snapshot, stream: id.stream(), channel: None })
    }

    pub fn last_opened(&self) -> Option<Group> {
        self.opened.last().map(|opened| opened.group.clone())
    }

    /// Has an open group count as the one that was opened last.
    pub fn turn_to(&mut self, id: GroupId) {
        if let Some(index) = self.opened.iter().rposition(|opened| opened.group.id() == id) {
            self.opened[index..].rotate_left(1);
        }
    }

    /// Notes the name that the group opened last had after so many `commits`. From now on it is
    /// worth saving.
    pub fn name_group(&mut self, name: &str, commits: u64) {
        if let Some(opened) = self.opened.last_mut() {
            opened.file.name(name, commits);
            opened.is_kept = true;
        }
    }

    /// Has it saved even if it has no name yet.
    pub fn keep_group(&mut self) {
        self.opened.last_mut().into_iter().for_each(|opened| opened.is_kept = true);
    }

    /// Takes the group's name from a snapshot.
    pub fn saw(&mut self, snapshot: &VerifiedSnapshot) {
        for circle in snapshot.disputed() {
            self.output.warn(format_args!(
                "circle {circle} is left out: a former authority showed you another history of \
                 it; tell the group's owner, or leave it by that id"
            ));
        }
        if snapshot.may_omit_circles() {
            self.output.warn(format_args!(
                "only the first {} of your circles are listed; leave some to see any others",
                snapshot.streams().len() - 1
            ));
        }
        if let Some(stream) = snapshot.streams().first() {
            self.name_group(&stream.settings().name, stream.readable().end);
        }
    }

    /// Saves what has been verified, and warns of what was worked around and will not mend itself.
    /// A file that cannot be written holds back no warning, and no other group.
    pub fn save(&mut self) -> Outcome {
        let (mut outcome, mut moved) = (Ok(()), Vec::new());
        for opened in &mut self.opened {
            if opened.is_kept {
                outcome = outcome.and(opened.file.save(&opened.group));
            }
            // A card that was only loaded may be older than the saved home.
            let former = std::mem::replace(&mut opened.card, opened.group.card());
            let has_changed = former != opened.card;
            let is_fresh = std::mem::take(&mut opened.is_located) || has_changed;
            if let Some(card) = opened.card.as_ref().filter(|_| is_fresh) {
                outcome = outcome.and(follow_home(&self.store, former, card));
            }
            // That reads every group's file, so it is done once for each server.
            if has_changed && !moved.contains(&opened.card) {
                moved.push(opened.card.clone());
                outcome = outcome.and(self.store.follow_move(&opened.group.state()));
            }
            let home = opened.group.client().profile().home;
            for incident in opened.group.take_incidents() {
                self.has_home_failed |= Some(incident.server) == home
                    && matches!(incident.fault, Fault::Call(_) | Fault::Silent);
                match incident.fault {
                    Fault::Lied(_) => self.output.warn(incident),
                    Fault::Forked(evidence) => {
                        let kept = keep_evidence(&self.store, &evidence);
                        match *evidence {
                            Evidence::Branches { chain, .. } => self.output.warn(format_args!(
                                "server {:.12} signed two branches of the group's chain; {kept}",
                                chain.current().server,
                            )),
                            Evidence::Rollback { .. } => self.output.warn(format_args!(
                                "server {:.12} took back a commit that it had signed; {kept}",
                                incident.server,
                            )),
                            _ => self.output.warn(format_args!(
                                "two of the group's authorities signed different histories; {kept}"
                            )),
                        }
                    }
                    Fault::Call(CallError::Net(NetError::WrongKey))
                        if Some(incident.server) == home =>
                    {
                        self.output.warn(format_args!(
                            "another key answers at the address of your home {:.12}; if its \
                             operator has set it up anew: guildhall home change SERVER",
                            incident.server
                        ))
                    }
                    // A home that the user has left answers so too.
                    Fault::Problem(Problem::NotRegistered) => self.output.warn(format_args!(
                        "your home {:.12} has no account for you; if another device has changed \
                         your home, name the new one: guildhall home change SERVER; if not, \
                         register again: guildhall register SERVER HANDLE",
                        incident.server
                    )),
                    // Another command has changed the home since this one began.
                    Fault::WrongHome if self.store.has_home(home).is_ok_and(|has| !has) => {}
                    Fault::WrongHome => self.output.warn(format_args!(
                        "group {:.8} names another home for you than {:.12}, or none; say which \
                         it is: guildhall home change SERVER",
                        opened.group.id(),
                        incident.server
                    )),
                    _ => {}
                }
            }
        }
        outcome
    }

    /// Saves everything, whether or not the command succeeded: a failed one may have verified a
    /// longer chain, or found evidence.
    pub fn finish(mut self, outcome: Outcome) -> Outcome {
        let outcome = outcome.map_err(|mut failure| match failure.evidence.take() {
            Some(evidence) => failure.next(keep_evidence(&self.store, &evidence)),
            None => failure,
        });
        for Opened { group, loss, .. } in &self.opened {
            crate::commands::lost::tell(self.output, group, *loss);
        }
        // The command's own result stands. Reporting a saved write as failed would get it repeated.
        if let Err(failure) = self.save() {
            self.output.warn(format_args!("what was verified is not saved: {}", failure.cause));
        }
        outcome
    }
}

/// Said when a home's list has no room for all of a user's groups.
pub const OVERFLOW: &str = "a home lists at most 1,024 groups and addresses of them, so `key restore` \
    will lack some of yours; open those with: guildhall group show ID --server SERVER";

/// Whether `error` says that a list of so many `groups` does not fit.
pub fn is_overflow(error: &Error, groups: usize) -> bool {
    *error == KeyError::PartialList.into()
        || matches!(error, Error::Full { .. }) && groups + 2 >= VAULT_NOTES_MAX
}

/// Takes the home's new addresses from its card. An address that the
/// server did not give, such as a DNS name or a forwarded port, is not the server's to take back.
fn follow_home(store: &Store, former: Option<Card>, card: &Card) -> Outcome {
    let Hint { server, addresses: new } = &card.hint;
    let Some(home) = store.home()?.filter(|home| home.server.server == *server) else {
        return Ok(());
    };
    let old = former.filter(|it| it.hint.server == *server).map(|it| it.hint.addresses);
    let mut addresses = home.server.addresses.clone();
    addresses.retain(|it| !new.contains(it) && !old.iter().flatten().any(|old| old == it));
    addresses.truncate(ADDRESSES_MAX.saturating_sub(new.len()).max(1));
    addresses.extend_from_slice(new);
    addresses.truncate(ADDRESSES_MAX);
    match addresses == home.server.addresses {
        true => Ok(()),
        false => store.readdress_home(&home.server, addresses),
    }
}

/// Saves proof of a fork, and says what to do next.
fn keep_evidence(store: &Store, evidence: &Evidence) -> String {
    match store.save_evidence(evidence) {
        Ok(path) => format!(
            "show the owner the evidence, which anyone can check: guildhall evidence check {}",
            path.display()
        ),
        Err(failure) => format!("tell the owner; the evidence is not saved: {}", failure.cause),
    }
}

impl Opened {
    fn new(group: &Group, file: GroupFile, is_kept: bool) -> Self {
        let loss = group.chain().map(|it| it.current().loss);
        Self { group: group.clone(), file, is_kept, card: group.card(), is_located: false, loss }
    }
}

/// This machine's network, clock and randomness. A command has no live work to keep pages away
/// from, so it needs no threads for them.
pub fn environment() -> Environment {
    let net = Arc::new(HttpNet::new(NetOptions::user()));
    Environment { net, clock: Arc::new(SystemClock), random: Arc::new(SystemRandom) }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use guildhall_client::Cursor;

    use super::*;

    const ID: GroupId = GroupId([1; 32]);

    fn cursor(position: u64) -> Option<Cursor> {
        Some(Cursor { commits: position, messages: position })
    }

    /// A command that has shown the group up to `position`, and has yet to save.
    fn having_shown(profile: &Path, position: u64) -> Account {
        let store = Store::at(Some(profile.into())).unwrap();
        let mut account = Account::new(Output::new(true), store, Options::default());
        account.ensure_key().unwrap();
        let client = account.client(None).unwrap();
        let group = account.open(&client, ID, || client.group(ID, &[])).unwrap();
        account.keep_group();
        group.set_cursor(ID.stream(), Some(position));
        account
    }

    fn fail_to_save(account: &mut Account, profile: &Path) {
        // Beyond a dangling link a file is missing, and cannot be made.
        let groups = profile.join("groups");
        std::os::unix::fs::symlink("nowhere", &groups).unwrap();
        assert!(account.save().is_err());
        std::fs::remove_file(groups).unwrap();
    }

    #[tokio::test]
    async fn what_one_save_could_not_write_is_written_by_the_next() {
        let profile = tempfile::tempdir().unwrap();
        let mut account = having_shown(profile.path(), 7);
        fail_to_save(&mut account, profile.path());
        account.save().unwrap();
        let saved = account.store.group(ID).unwrap().unwrap();
        assert_eq!(saved.state.cursor(ID.stream()), cursor(7));
    }

    #[tokio::test]
    async fn a_save_that_is_tried_again_does_not_put_a_later_reading_back() {
        let profile = tempfile::tempdir().unwrap();
        let mut account = having_shown(profile.path(), 7);
        fail_to_save(&mut account, profile.path());
        having_shown(profile.path(), 9).save().unwrap();
        account.save().unwrap();
        let saved = account.store.group(ID).unwrap().unwrap();
        assert_eq!(saved.state.cursor(ID.stream()), cursor(9));
    }

    #[tokio::test]
    async fn read_positions_that_a_release_kept_apart_take_the_place_of_the_states() {
        let profile = tempfile::tempdir().unwrap();
        let mut account = having_shown(profile.path(), u64::MAX);
        account.save().unwrap();
        let path = profile.path().join(format!("groups/{ID}.json"));
        let rows = |position: u64| serde_json::json!({ ID.to_string(): position });
        let mut file: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        (file["contents"]["unread"], file["contents"]["skipped"]) = (rows(9), rows(4));
        std::fs::write(&path, file.to_string()).unwrap();
        for _ in 0..2 {
            let saved = account.store.group(ID).unwrap().unwrap();
            assert_eq!(saved.state.cursor(ID.stream()), Some(Cursor { commits: 4, messages: 9 }));
            account.save().unwrap();
        }
    }
}
