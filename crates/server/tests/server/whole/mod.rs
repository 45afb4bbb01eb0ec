//! Whole: what a reader gets is proven and has no gap, whoever lies.

pub mod disputes;
mod doors;
pub mod failed_checks;
pub mod false_histories;
pub mod false_purges;
pub mod false_removals;
pub mod guards;
pub mod held_heads;
mod late_leaves;
pub mod late_tails;
pub mod leaps;
pub mod light_tails;
mod lost_stays;
pub mod moderation;
pub mod ordering;
pub mod paging;
pub mod refusals;
pub mod rejoins;
pub mod sent_again;
pub mod skips;
pub mod spoilt_requests;
pub mod spot_checks;
pub mod stated_limits;
pub mod thin_answers;
mod told_losses;
pub mod warrants;
pub mod wrong_boots;
