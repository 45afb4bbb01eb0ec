//! Weighted turns among keys: self-clocked fair queueing.

use std::collections::BTreeMap;

/// The virtual time that one unit of cost takes at weight 1.
const STRIDE: u128 = 1 << 32;

/// Keys that each have a `V`, ordered by whose turn is next.
///
/// A key that arrives waits a whole stride of its own, so leaving and returning gains it nothing.
#[derive(Debug)]
pub(crate) struct Rota<K, V> {
    now: u128,
    arrivals: i64,
    order: BTreeMap<Due, K>,
    members: BTreeMap<K, Member<V>>,
    /// Of all members.
    weight: u64,
}

/// A virtual time, and a serial number that breaks ties.
type Due = (u128, i64);

#[derive(Debug)]
struct Member<V> {
    due: Due,
    weight: u32,
    value: V,
}

impl<K, V> Default for Rota<K, V> {
    fn default() -> Self {
        Self { now: 0, arrivals: 0, order: BTreeMap::new(), members: BTreeMap::new(), weight: 0 }
    }
}

impl<K: Ord + Clone, V: Default> Rota<K, V> {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn get(&mut self, key: &K) -> Option<&mut V> {
        self.members.get_mut(key).map(|member| &mut member.value)
    }

    /// Of all keys but `key`.
    pub fn weight_beside(&self, key: &K) -> u64 {
        self.weight - self.members.get(key).map_or(0, |member| member.weight.into())
    }

    /// Each key with its weight and value.
    pub fn iter(&self) -> impl Iterator<Item = (&K, u32, &V)> {
        self.members.iter().map(|(key, member)| (key, member.weight, &member.value))
    }

    /// The value of `key`, which is added if need be. `weight` applies from its next turn on.
    pub fn enter(&mut self, key: &K, weight: u32) -> &mut V {
        let weight = weight.max(1);
        let member = self.members.entry(key.clone()).or_insert_with(|| {
            self.arrivals += 1;
            let due = (self.now + STRIDE / u128::from(weight), self.arrivals);
            self.order.insert(due, key.clone());
            Member { due, weight: 0, value: V::default() }
        });
        self.weight = self.weight + u64::from(weight) - u64::from(member.weight);
        member.weight = weight;
        &mut member.value
    }

    /// The key whose turn it is.
    pub fn next(&mut self) -> Option<(K, &mut V)> {
        let key = self.order.first_key_value()?.1.clone();
        self.get(&key).map(|value| (key, value))
    }

    /// Ends the turn of the [next](Self::next) key, which used `cost`.
    pub fn charge(&mut self, cost: u32) {
        let Some(((now, _), key)) = self.order.pop_first() else { return };
        let member = self.members.get_mut(&key).expect("a key in the order is a member");
        (self.now, self.arrivals) = (now, self.arrivals + 1);
        member.due = (now + STRIDE * u128::from(cost) / u128::from(member.weight), self.arrivals);
        self.order.insert(member.due, key);
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(member) = self.members.remove(key) {
            self.order.remove(&member.due);
            self.weight -= u64::from(member.weight);
        }
    }
}
