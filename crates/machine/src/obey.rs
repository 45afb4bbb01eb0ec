//! Carries out an [order](crate::orders), unless a later one has overtaken it.

use crate::{Changes, Orders, Outcome, Place, ServerOrder, View};

impl View {
    pub(super) fn obey(
        &mut self,
        place: Place,
        order: ServerOrder,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (things, Orders { count, forgotten, last }) = (order.concerns(), &self.orders);
        let later =
            things.iter().filter_map(|it| last.get(it)).filter(|it| it.after >= place.after);
        let later = Vec::from_iter(later.map(|it| it.id));
        if place.id.is_some() && later.contains(&place.id) {
            return Some(Outcome::Done);
        } else if !later.is_empty() || !(*forgotten..=*count).contains(&place.after) {
            return Some(Outcome::Overtaken { count: *count });
        }
        let outcome = match order {
            ServerOrder::Admin(step) => self.admin_step(step, changes),
            ServerOrder::Register { user, handle, token: None } => self.register(user, handle),
            ServerOrder::Register { user, handle, token: Some(token) } => {
                self.register_with_token((user, handle), token)?
            }
            ServerOrder::Unregister { user, handle, key } => self.unregister(user, &handle, key),
            ServerOrder::Relist { vault, over } => self.relist(&vault, over),
        };
        if matches!(outcome, Outcome::Done) {
            self.orders.note(things, place.id);
        }
        Some(outcome)
    }
}

#[test]
fn an_order_from_before_all_that_is_remembered_is_refused() {
    use guildhall_protocol::{PublicKey, Tag, hash};

    use crate::orders::ROWS_MAX;
    use crate::{AdminStep, Subject};

    let mut view = View::default();
    let mut unblock = |after: u64, id, users: std::ops::Range<u64>| {
        let subjects = users.map(|it| Subject::BlockedUser(PublicKey(hash(Tag::Server, &it).0)));
        let order = ServerOrder::Admin(AdminStep::Rule(subjects.collect(), None));
        let outcome = view.obey(Place { after, id: Some(id) }, order, &mut Changes::default());
        assert!(view.orders.last.len() <= ROWS_MAX);
        matches!(outcome, Some(Outcome::Done))
    };
    assert!((0..7).all(|it| unblock(0, it, it * 10_000..(it + 1) * 10_000)));
    assert!(!unblock(0, 7, 0..1) && !unblock(6, 8, 69_999..70_000) && unblock(6, 9, 0..1));
}
