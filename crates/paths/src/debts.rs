//! The bytes that a rank's failed writes were to have written, until it has written them again.
//!
//! They are those of the program's calls. The system calls could not show that a write was made good:
//! ROMIO writes a gap's old bytes back, and gives up a call at its first error.

/// A part of the bytes that a view shows.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// Equal numbers stand for the same view.
    pub view: u64,
    /// The first byte.
    pub start: u64,
    /// The byte after the last.
    pub end: u64,
}

#[derive(Debug, Default)]
pub struct Debts(Vec<Span>);

impl Debts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, span: Span) {
        self.repay(span);
        if span.start < span.end {
            self.0.push(span);
        }
    }

    pub fn repay(&mut self, paid: Span) {
        let mut rest = Vec::new();
        for debt in self.0.drain(..) {
            if debt.view != paid.view {
                rest.push(debt);
                continue;
            }
            let before = Span { end: debt.end.min(paid.start), ..debt };
            let after = Span { start: debt.start.max(paid.end), ..debt };
            rest.extend([before, after].into_iter().filter(|part| part.start < part.end));
        }
        self.0 = rest;
    }
}
