//! Counts each user's [turns](crate::Turns).

use crate::{Entry, FORMAT_3, NO_TURN, State, Turns};

impl State {
    /// Counts `entry`, which is allowed, before it changes the roster.
    pub(crate) fn count_turns(&mut self, entry: &Entry) {
        let (user, count) = match entry.removes() {
            Some(user) if entry.version < FORMAT_3 => (user, 0),
            Some(user) => (user, 2),
            None if entry.version >= FORMAT_3 && entry.content.changes_profile() => {
                (entry.author, 1)
            }
            None => return,
        };
        let Some(member) = self.roster.get(&user) else { return };
        let (past, first_joined) =
            self.turns.get(&user).map_or((0, member.joined), |it| (it.past, it.first_joined));
        let past = past.saturating_add(count).min(NO_TURN - 2);
        self.turns
            .insert(user, Turns { past, first_joined, keys: self.keys(&user), certificates: 0 });
    }

    /// Completes a state that was stored before there were turns. It is given its whole stream, in order.
    pub(crate) fn recall_stay(&mut self, entry: &Entry, position: u64) {
        if let Some(user) = entry.admits()
            && self.roster.get(&user).is_none_or(|member| member.joined != position)
            && self.turns.get(&user).is_none()
        {
            self.turns.insert(user, Turns { first_joined: position, ..Turns::default() });
        }
    }
}
