//! A leader's children: which call each has entered, and whether it is still there.

use std::time::Duration;

use crate::Call;

/// The most late ranks or nodes that a message names.
const MAX_NAMED: usize = 4;

/// One child of one leader. Children are numbered from zero, in the order of their adoption.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChildId(pub usize);

/// What a child is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum ChildKind {
    /// A rank on the leader's own node.
    Rank,
    /// The leader of another node.
    Leader,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum ChildStatus {
    Present,
    Left,
    Lost,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Child {
    pub kind: ChildKind,
    name: String,
    /// The last call that it has entered. Being adopted counts as entering call zero.
    entered: Call,
    status: ChildStatus,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Children(Vec<Child>);

impl Children {
    pub fn add(&mut self, kind: ChildKind, name: String) -> ChildId {
        self.0.push(Child { kind, name, entered: Call(0), status: ChildStatus::Present });
        ChildId(self.0.len() - 1)
    }

    /// Returns whether this is the first time that the child enters `call`.
    pub fn mark_entered(&mut self, id: ChildId, call: Call) -> bool {
        let child = self.0.get_mut(id.0).filter(|child| child.entered < call);
        child.map(|child| child.entered = call).is_some()
    }

    /// Returns a message about the child, unless it was gone already.
    pub fn mark_left(&mut self, id: ChildId) -> Option<String> {
        self.mark_gone(id, ChildStatus::Left).map(|name| format!("{name} has left the job"))
    }

    /// As [`Self::mark_left`]. A child that closes its link after leaving does not count as lost.
    pub fn mark_lost(&mut self, id: ChildId, why: &str) -> Option<String> {
        self.mark_gone(id, ChildStatus::Lost).map(|name| format!("{name} was lost: {why}"))
    }

    fn mark_gone(&mut self, id: ChildId, status: ChildStatus) -> Option<&str> {
        let child = self.0.get_mut(id.0).filter(|child| child.status == ChildStatus::Present)?;
        child.status = status;
        Some(&child.name)
    }

    pub fn yet_to_enter(&self, call: Call) -> impl Iterator<Item = &Child> {
        self.0.iter().filter(move |child| child.entered < call)
    }

    pub fn late_names(&self, call: Call) -> Vec<String> {
        self.yet_to_enter(call).map(|child| child.name.clone()).collect()
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(|child| child.name.as_str())
    }

    pub fn are_all_gone(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|child| child.status != ChildStatus::Present)
    }

    pub fn have_all_left(&self) -> bool {
        self.0.iter().all(|child| child.status == ChildStatus::Left)
    }
}

/// The message for the ranks or nodes with these `names` that are too late, if there are any.
pub fn describe_late(names: &[String], lateness: Duration) -> Option<String> {
    let names = match names.split_at(names.len().min(MAX_NAMED)) {
        ([], _) => return None,
        (all, []) => all.join(", "),
        (some, rest) => format!("{} and {} more", some.join(", "), rest.len()),
    };
    Some(format!("{names} did not arrive within {lateness:?}"))
}
