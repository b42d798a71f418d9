//! Knowing which of a leader's links are cut, so that each cut is waited for only once.
//!
//! It takes a link's whole silence to notice a cut. The node that has done so tells the other end, by another
//! way. Both then fail every message for that link at once, until it answers again.

use std::sync::Arc;

use futures::FutureExt;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Bundle, Content, HandOver, Letter};
use sheaf_core::{AttemptId, NodeId, timeouts};

use super::Post;

impl Post {
    /// Ends, with the error for a message, once the link to `node` is known to be cut.
    pub(super) async fn until_cut(&self, node: NodeId) -> AggregatorError {
        self.cuts.wait_until(|cuts| cuts.contains(&node)).await;
        let why = format!("node {} cannot reach node {node}", self.office().name);
        AggregatorError::Unreachable(node, why)
    }

    /// Notes that the link to `node` has fallen silent, and tells that node.
    pub(super) fn notice_cut(self: &Arc<Self>, attempt: AttemptId, node: NodeId) {
        let Ok((_, Some(own))) = self.run() else { return };
        if self.note_cut(attempt, node) {
            let (post, letter) = (self.clone(), Letter { to: node, content: Content::Cut(own) });
            let tell = async move { drop(post.send(attempt, vec![letter.into()]).await) };
            self.host.spawn(tell.boxed());
        }
    }

    /// Does without the link to `node` until that answers, or the call ends. Says whether that is news.
    pub(super) fn note_cut(self: &Arc<Self>, attempt: AttemptId, node: NodeId) -> bool {
        let is_news = self.cuts.update(|cuts| cuts.insert(node));
        let post = self.clone();
        let watch = async move {
            let nothing = HandOver(Bundle { attempt, letters: Vec::new() });
            while post.office().leader.crew(attempt).is_ok()
                && let Ok((nodes, _)) = post.run()
                && nodes.call(node, &nothing, Vec::new()).await.is_err()
            {
                post.host.sleep(timeouts::REDIAL_PAUSE).await;
            }
            post.cuts.update(|cuts| cuts.remove(&node));
        };
        if is_news {
            self.host.spawn(watch.boxed());
        }
        is_news
    }
}
