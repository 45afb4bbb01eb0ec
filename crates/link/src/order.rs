//! The order in which one caller tries a server's replicas.

/// The indexes below `count`, in the order that `number` picks, from `number % count` on. Callers with
/// any numbers then leave a dead replica for all the others alike, and not for its neighbour.
pub fn order(count: usize, mut number: u64) -> Vec<usize> {
    let mut order = Vec::from_iter(0..count);
    for placed in 0..count {
        let left = (count - placed) as u64;
        order[placed..].rotate_left((number % left) as usize);
        number /= left;
    }
    order
}

#[test]
fn a_dead_replicas_callers_spread_evenly_over_the_others() {
    let mut pairs = [[0; 4]; 4];
    (0..120).map(|number| order(4, number)).for_each(|it| pairs[it[0]][it[1]] += 1);
    assert_eq!(pairs[1], [10, 0, 10, 10]);
    assert_eq!(order(4, 2), [2, 3, 0, 1]);
}
