//! What an operator decides.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use guildhall_host::Disk;
use guildhall_log::{Members, planned_voters};
use guildhall_protocol::{GroupId, Hint, PublicKey, SecretKey};

use crate::Lineup;
use crate::placement::GOVERNING_VOTERS_MIN;

/// Who may do something that costs this server resources.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Allow {
    /// No one.
    #[default]
    Nobody,
    /// The holders of these keys.
    Keys(BTreeSet<PublicKey>),
    /// Everyone.
    Anyone,
}

impl Allow {
    /// Whether `key` is one of them.
    pub fn admits(&self, key: &PublicKey) -> bool {
        match self {
            Self::Nobody => false,
            Self::Keys(keys) => keys.contains(key),
            Self::Anyone => true,
        }
    }
}

/// One replica's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The server's key, the same on all its replicas.
    pub key: SecretKey,
    /// A label for the server's card.
    pub name: String,
    /// Where clients and other servers call the replicas.
    pub addresses: Vec<String>,
    /// A URL for browsers.
    pub web: Option<String>,
    /// This replica's number.
    pub replica: usize,
    /// Where the replicas call each other, by their numbers. A number that none has is left empty.
    pub replicas: Vec<String>,
    /// Their zones, and which are learners.
    pub placement: crate::Placement,
    /// Logs and current state.
    pub directory: PathBuf,
    /// Sealed history. By default it is kept in `directory`.
    pub sealed_directory: Option<PathBuf>,
    /// How many logs the groups are spread over. Fixed once there is data.
    pub logs: u8,
    /// [`Config::COMMAND_SET`], or less for a test that stands this release in for an earlier one.
    pub command_set: u32,
    /// Users who may register.
    pub registrations: Allow,
    /// Owners who may found groups.
    pub groups: Allow,
    /// Owners, or outgoing servers, who may hand groups in.
    pub handoffs: Allow,
    /// What one member may use in one group.
    pub quotas: crate::MemberQuotas,
    /// Another server, which helps to decide who may sign for this one's groups.
    pub witness: Option<Hint>,
}

impl Config {
    /// The default for [`Config::logs`]: one leader on each replica.
    pub const LOGS_DEFAULT: u8 = 3;
    /// The most logs that a server can run.
    pub const LOGS_MAX: u8 = 16;
    /// The newest set of commands that this release applies. One that adds a kind or a rule raises it.
    pub const COMMAND_SET: u32 = guildhall_machine::RULES_SET;
    /// An empty file in the data directory, from before a restore's first write until after its last.
    pub(crate) const RESTORING: &str = "restoring";
    /// Holds the new directories of an upgrade, and this file while they are being swapped in.
    pub(crate) const UPGRADING: &str = "upgrading";
    pub(crate) const UPGRADE_READY: &str = "ready";

    /// The server's key, and the public addresses that it lists. Its card has the present ones.
    pub fn hint(&self) -> Hint {
        Hint { server: self.key.public(), addresses: self.addresses.clone() }
    }

    /// The replicas that it lists.
    pub fn listed(&self) -> Members {
        let listed = self.replicas.iter().enumerate().filter(|(_, it)| !it.is_empty());
        listed.map(|(number, address)| (number, self.placement.member(number, address))).collect()
    }

    /// The replicas that the server has now. Until its logs are open, those that are listed.
    pub fn lineup(&self) -> Arc<Lineup> {
        let recorded = self.placement.recorded.borrow().clone();
        recorded.unwrap_or_else(|| Lineup::listed(self.listed(), self.logs).into())
    }

    /// Returns at the next change of that.
    pub fn lineup_changed(&self) -> impl Future<Output = ()> + use<> {
        let mut recorded = self.placement.recorded.subscribe();
        async move { drop(recorded.changed().await) }
    }

    /// The numbers of the other replicas, be they voters or learners.
    pub fn peers(&self) -> impl Iterator<Item = usize> + use<> {
        let mut numbers = Vec::from_iter(self.lineup().members().keys().copied());
        numbers.retain(|replica| *replica != self.replica);
        numbers.into_iter()
    }

    /// Where `replica` is called. A log's leader may be in a later membership than this one has.
    pub(crate) fn address_of(&self, replica: usize) -> Option<String> {
        let present = self.lineup().members().get(&replica).map(|it| it.address.clone());
        present.or_else(|| self.replicas.get(replica).cloned()).filter(|it| !it.is_empty())
    }

    /// The other replicas that could lead in this one's place.
    pub fn other_voters(&self) -> impl Iterator<Item = usize> + use<> {
        let lineup = self.lineup();
        self.peers().filter(move |peer| lineup.votes_in_all(*peer))
    }

    /// Whether users call the replicas themselves, with no front or balancer between.
    pub fn is_called_directly(&self) -> bool {
        let own = self.replicas.iter().filter(|it| !it.is_empty());
        BTreeSet::from_iter(&self.addresses) == BTreeSet::from_iter(own)
    }

    /// Whether it names another server as its witness.
    pub(crate) fn has_witness(&self) -> bool {
        self.witness.as_ref().is_some_and(|it| it.server != self.key.public())
    }

    /// Whether it has enough voters to keep groups.
    pub fn can_govern(&self) -> bool {
        let lineup = self.lineup();
        planned_voters(lineup.members()).len() >= GOVERNING_VOTERS_MIN
            && lineup.voters().iter().all(|voters| voters.len() > 1)
    }

    /// The number of the log that `group` goes through.
    pub fn log_of(&self, group: GroupId) -> usize {
        usize::from(group.0[0] % self.logs)
    }

    pub(crate) fn log_directory(&self, log: u8) -> PathBuf {
        self.directory.join(format!("log-{log}-of-{}", self.logs))
    }

    /// Whether the directories hold only a part of a backup. Blocks.
    pub(crate) fn has_unfinished_restore(&self, disk: &dyn Disk) -> bool {
        disk.list(&self.directory).is_ok_and(|names| names.iter().any(|it| it == Self::RESTORING))
    }

    /// Whether an upgrade has replaced only some of the directories. Blocks.
    pub(crate) fn has_unfinished_upgrade(&self, disk: &dyn Disk) -> bool {
        let names = disk.list(&self.directory.join(Self::UPGRADING));
        names.is_ok_and(|names| names.iter().any(|it| it == Self::UPGRADE_READY))
    }

    pub(crate) fn log_settings(&self, number: u8) -> guildhall_log::Config {
        guildhall_log::Config {
            number,
            logs: self.logs,
            server: self.key.public().0,
            replica: self.replica,
            members: self.listed(),
            command_set: self.command_set,
            directory: self.log_directory(number),
        }
    }

    /// The directories of a log's store: current, then sealed.
    pub(crate) fn store_directories(&self, log: u8) -> [PathBuf; 2] {
        [&self.directory, self.sealed_directory.as_ref().unwrap_or(&self.directory)]
            .map(|root| root.join(format!("store-{log}")))
    }
}
