//! The simulation's quick set, its planted faults, and the proof that a seed repeats.

mod blind_spots;
mod channels;
mod crowd;
mod door;
mod fronts;
mod lineups;
mod outboxes;
mod planted;
mod quick;
mod replay;
mod replays;
mod restores;
mod stampede;
mod takedowns;
mod thieves;
mod wake_ups;
