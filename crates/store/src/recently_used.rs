//! A small cache of things that are slow to open, such as files and indexes.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::ObjectId;
use tokio::sync::OnceCell;

/// Keeps a value for each of the objects that were used last.
pub struct RecentlyUsed<T> {
    capacity: usize,
    /// The most recently used is first.
    cells: Mutex<VecDeque<(ObjectId, Arc<OnceCell<T>>)>>,
}

impl<T: Clone> RecentlyUsed<T> {
    /// Holds nothing yet.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, cells: Mutex::default() }
    }

    /// The value for `object`. Callers that need it at the same time share one call of `open`.
    /// An error is not kept.
    pub async fn get_or_open<E, F: Future<Output = Result<T, E>>>(
        &self,
        object: ObjectId,
        open: impl FnOnce() -> F,
    ) -> Result<T, E> {
        self.cell(object).get_or_try_init(open).await.cloned()
    }

    fn cell(&self, object: ObjectId) -> Arc<OnceCell<T>> {
        let mut cells = self.cells.lock();
        let known = cells.iter().position(|(id, _)| *id == object).and_then(|at| cells.remove(at));
        let cell = known.map_or_else(Arc::default, |(_, cell)| cell);
        cells.push_front((object, cell.clone()));
        cells.truncate(self.capacity);
        cell
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::{AttemptId, Call, Epoch, RunId};

    use super::*;

    fn object(serial: u32) -> ObjectId {
        let attempt = AttemptId { run: RunId(1), call: Call(1) };
        ObjectId { attempt, epoch: Epoch(1), serial }
    }

    #[tokio::test]
    async fn the_value_that_was_used_longest_ago_is_opened_again_and_so_is_a_failed_one() {
        let cache = RecentlyUsed::new(2);
        let get = async |serial, opened: Result<u32, ()>| {
            cache.get_or_open(object(serial), async || opened).await
        };
        assert_eq!([get(1, Err(())).await, get(1, Ok(10)).await], [Err(()), Ok(10)]);
        assert_eq!([get(2, Ok(20)).await, get(1, Ok(11)).await], [Ok(20), Ok(10)]);
        assert_eq!(get(3, Ok(30)).await, Ok(30));
        assert_eq!([get(1, Ok(12)).await, get(2, Ok(21)).await], [Ok(10), Ok(21)]);
    }
}
