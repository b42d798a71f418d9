//! A map that stays within a bound by forgetting.

use std::collections::{BTreeMap, VecDeque};

/// Holds entries up to a total weight, and then forgets the oldest.
pub struct Recent<K, V> {
    entries: BTreeMap<K, V>,
    arrivals: VecDeque<(K, usize)>,
    weight: usize,
    limit: usize,
}

impl<K: Ord + Copy, V> Recent<K, V> {
    pub fn new(limit: usize) -> Self {
        Self { entries: BTreeMap::new(), arrivals: VecDeque::new(), weight: 0, limit }
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key)
    }

    /// The value that `key` has or, failing that, is now given.
    pub fn get_or_insert(&mut self, key: K, weight: usize, make: impl FnOnce() -> V) -> &mut V {
        if !self.entries.contains_key(&key) {
            self.weight += weight;
            while self.weight > self.limit
                && let Some((oldest, weight)) = self.arrivals.pop_front()
            {
                self.entries.remove(&oldest);
                self.weight -= weight;
            }
            self.arrivals.push_back((key, weight));
        }
        self.entries.entry(key).or_insert_with(make)
    }

    /// Forgets the value now, and its weight when its turn comes.
    pub fn remove(&mut self, key: K) {
        self.entries.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgets_the_oldest_until_the_newest_fits() {
        let mut recent = Recent::new(10);
        for (key, weight) in [(1, 4), (2, 4), (1, 4), (3, 2), (4, 3)] {
            recent.get_or_insert(key, weight, || ());
        }
        assert_eq!([1, 2, 3, 4].map(|key| recent.get(key).is_some()), [false, true, true, true]);
    }
}
