//! Saved: a commit with a receipt outlives replicas, disks and whole servers.

pub mod backups;
pub mod backups_taken;
pub mod damaged_backups;
pub mod divergence;
pub mod dormant_circles;
pub mod full_disks;
pub mod lagging_replicas;
pub mod last_copies;
pub mod losses;
pub mod lost_foundings;
pub mod lost_sources;
pub mod read_errors;
pub mod recovery;
pub mod refills;
pub mod repeats;
pub mod rollbacks;
pub mod rot;
pub mod sick_disks;
pub mod standby_clocks;
pub mod standbys;
pub mod stored_losses;
mod superseded;
pub mod swept_history;
mod whole_backups;
pub mod writers;
pub mod wrong_directories;
