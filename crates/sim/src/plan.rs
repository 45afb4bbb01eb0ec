//! The shape of a run. Each seed leaves some kinds of fault and action out, so that the rest
//! come often enough to meet each other.

use std::fmt::Debug;
use std::time::Duration;

use guildhall_client::Options;
use guildhall_testhost::Uplink;

use crate::actions::{ACTIONS, Action};
use crate::dice::{Dice, ms};
use crate::dishonest::{Dishonesty, MOVES};
use crate::faults::{FAULTS, Fault};
use crate::slips::SLIPS;

#[derive(Debug)]
pub struct Plan {
    /// Servers of three replicas. A home of one process comes after them.
    pub authorities: usize,
    /// Of each honest server.
    pub fronts: usize,
    pub logs: u8,
    /// That of the release which the servers start on.
    pub command_set: u32,
    pub groups: usize,
    pub users: usize,
    /// Circles that each group starts with.
    pub circles: usize,
    /// Whether groups have channels.
    pub has_channels: bool,
    /// Messages that each group starts with. With any, the logs are trimmed before the first fault.
    pub past_messages: usize,
    pub length: Duration,
    /// The longest pause between a user's actions, between faults, and between handoffs.
    pub action_gap_ms: u64,
    pub fault_gap_ms: u64,
    pub handoff_gap_ms: Option<u64>,
    pub delay_max: Duration,
    /// What lies between each server and the rest of the world.
    pub uplink: Option<Uplink>,
    pub disk_delay_max: Duration,
    /// A replica that catches up is held up by as much as this, as if history were deep.
    pub history_delay_ms: u64,
    /// The same for calls between servers, which stretches every step of a handoff.
    pub server_delay_ms: u64,
    /// One call in this many loses its answer, or arrives a second time.
    pub mishap_odds: Option<u64>,
    /// Shorter than the default in most runs, so that spot checks meet faults.
    pub spot_check_after: Duration,
    /// Whether a device that wakes up has no home and no hint to tell it of a handoff.
    pub wakes_alone: bool,
    pub actions: Vec<(Action, u64)>,
    pub faults: Vec<(Fault, u64)>,
    pub dishonesty: Dishonesty,
}

impl Plan {
    pub fn draw(dice: &Dice) -> Self {
        let groups = dice.weighted(&[(1, 12), (2, 3), (3, 1)]);
        let authorities = dice.weighted(&[(2, 3), (3, 1)]);
        let dishonesty = Dishonesty::draw(dice, authorities);
        let handoff_gaps_ms = [None, Some(8000), Some(4000), Some(1500)];
        // Three of a dishonest server's five roles come only with a handoff.
        let handoff_gaps_ms = &handoff_gaps_ms[if dishonesty.servers.is_empty() { 0 } else { 2 }..];
        Self {
            authorities,
            fronts: 0,
            logs: dice.weighted(&[(1, 20), (2, 2), (3, 1)]),
            command_set: guildhall_server::Config::COMMAND_SET,
            groups,
            users: 3 + dice.index(4),
            circles: if dice.one_in(25) { 20 + dice.index(60) } else { dice.index(4) },
            has_channels: false,
            past_messages: dice.weighted(&[(0, 10), (10, 6), (150, 7), (1100, 1)]),
            length: ms(dice.weighted(&[(4000, 4), (10_000, 3), (24_000, 1)]) + dice.within(0..4000)),
            action_gap_ms: dice.pick(&[600, 1200, 2400]) * groups as u64,
            fault_gap_ms: dice.pick(&[300, 1000, 3000]),
            handoff_gap_ms: dice.pick(handoff_gaps_ms),
            delay_max: ms(dice.pick(&[1, 2, 2, 8, 25])),
            uplink: None,
            disk_delay_max: ms(dice.pick(&[0, 1, 3, 15])),
            history_delay_ms: dice.pick(&[0, 0, 200, 1500, 5000]),
            server_delay_ms: dice.pick(&[0, 0, 60, 700]),
            mishap_odds: dice.pick(&[None, Some(8), Some(40)]),
            spot_check_after: ms(if dishonesty.servers.is_empty() {
                dice.pick(&[3000, 60_000])
            } else {
                3000
            }),
            wakes_alone: false,
            actions: thinned(dice, ACTIONS),
            faults: thinned(dice, FAULTS),
            dishonesty,
        }
    }

    /// In one run of four, puts each server behind a link that is far, slow or lossy.
    pub fn draw_uplink(&mut self, dice: &Dice) {
        self.uplink = dice.one_in(4).then(|| Uplink {
            bits_per_s: dice.pick(&[None, Some(100_000_000), Some(2_000_000)]),
            delay: ms(dice.pick(&[5, 20, 20, 75])),
            loss_odds: dice.pick(&[None, Some(1000), Some(100)]),
            connection_bytes_per_s: dice.pick(&[None, Some(700_000), Some(200_000)]),
        });
    }

    /// In one run of four, lets operators start replicas on the wrong disks.
    pub fn draw_slips(&mut self, dice: &Dice) {
        if dice.one_in(4) {
            self.faults.extend(SLIPS);
        }
    }

    /// Makes the action, fault or lie of this name common. A lie has the run to itself.
    pub fn focus_on(&mut self, name: &str) {
        if name == "Fronts" {
            return self.fronts = 2;
        }
        if name == "Door" {
            self.actions.extend([(Action::Knock, 36), (Action::Door, 16)]);
        }
        if name == "Channels" || name == "Door" {
            self.actions.push((Action::Channel, 4));
            (self.has_channels, self.circles) = (true, self.circles.min(2));
            return;
        }
        let is_it = |choice: &dyn Debug| format!("{choice:?}") == name;
        (self.circles, self.action_gap_ms) = (self.circles.clamp(1, 3), 600);
        self.dishonesty.servers.clear();
        if let Some(&(action, _)) = ACTIONS.iter().find(|(action, _)| is_it(action)) {
            self.actions.push((action, 40));
            if matches!(action, Action::Zigzag) {
                // Two writes in turn must fit between a snapshot's first stream and its last.
                self.circles = 24;
            }
            if matches!(action, Action::WakeUp) {
                (self.wakes_alone, self.handoff_gap_ms) = (true, Some(1500));
            }
        } else if let Some(&(fault, _)) = FAULTS.iter().chain(SLIPS).find(|it| is_it(&it.0)) {
            self.faults.push((fault, 20));
        } else {
            let lie = MOVES.iter().find(|lie| is_it(lie)).expect("something has this name");
            (self.dishonesty.servers, self.dishonesty.moves) = (vec![0], vec![*lie]);
            self.spot_check_after = ms(3000);
            (self.faults, self.handoff_gap_ms) = (FAULTS[..1].to_vec(), Some(1500));
        }
    }

    /// One group with one circle, honest servers, and a quick network that loses nothing.
    pub fn calm(dice: &Dice) -> Self {
        Self {
            authorities: 2,
            logs: 1,
            groups: 1,
            circles: 1,
            past_messages: 0,
            delay_max: ms(2),
            disk_delay_max: ms(1),
            spot_check_after: Options::default().spot_check_after,
            dishonesty: Dishonesty::default(),
            ..Self::draw(dice)
        }
    }
}

/// The first choice always stays.
fn thinned<T: Copy>(dice: &Dice, choices: &[(T, u64)]) -> Vec<(T, u64)> {
    let rest =
        choices[1..].iter().map(|&(choice, weight)| (choice, weight * dice.pick(&[0, 1, 1, 3])));
    choices[..1].iter().copied().chain(rest).filter(|(_, weight)| *weight > 0).collect()
}
