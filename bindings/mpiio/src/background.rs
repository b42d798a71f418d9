//! Nonblocking collective calls. A thread for each file makes them, one after another.
//!
//! That thread may not call MPI, so it agrees with the other ranks' threads through the
//! [hub](crate::hub). Every call is made by all ranks together, and so has one outcome.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use sheaf_file::{Collectives, Comm, HandleId, OtherOpens, SharedState, lock_together};
use sheaf_net::os::{block_signals, thread_builder};

use crate::error::{Class, Error, Result};
use crate::file::{File, note_partial_write};
use crate::hub::{HubConnection, HubRequest, number};
use crate::user_buffer::UserBuffer;
use crate::view::ViewAccess;

thread_local! {
    static CONNECTION: RefCell<Option<HubConnection>> = const { RefCell::new(None) };
}

/// The result of a call, once it has ended: how many bytes of the caller's memory it moved.
pub type Completion = Arc<OnceLock<Result<u64>>>;

pub struct NonblockingCall {
    pub writes: bool,
    pub work: Work,
    pub completion: Completion,
}

/// What is left to do of a call. All ranks have the same kind.
pub enum Work {
    /// To move the bytes, unless some rank has a bad argument.
    Move(Result<(ViewAccess, UserBuffer)>),
    /// To agree on the outcome, since each rank has moved so many bytes already, or has failed to.
    Agree(Result<u64>),
}

enum Message {
    Call(NonblockingCall),
    /// The thread sets this cell once all earlier calls have ended.
    Mark(Arc<OnceLock<()>>),
}

pub struct Worker {
    caller: Caller,
    /// Both are missing if no thread could be made. Each call is then made when it starts.
    queue: Option<mpsc::Sender<Message>>,
    thread: Option<JoinHandle<()>>,
    connection: Arc<Mutex<Option<HubConnection>>>,
}

impl Worker {
    pub fn spawn(file: &File, connection: HubConnection) -> Self {
        let Comm { id, rank, size, .. } = file.comm;
        let caller = Caller {
            // MPI's handles have 32 bits, so no communicator of MPI's has this id.
            comm: Comm::new(&ThroughHub, id | 1 << 32, rank, size),
            state: file.open.state().clone(),
            handle: file.open.handle(),
            other_opens: file.open.other_opens().clone(),
        };
        let connection = Arc::new(Mutex::new(Some(connection)));
        let (queue, messages) = mpsc::channel();
        let own_caller = caller.clone();
        let own_connection = connection.clone();
        let spawned = thread_builder().name("sheaf-calls".into()).spawn(move || {
            block_signals();
            messages.iter().for_each(|message| own_caller.take(message, &own_connection));
        });
        let thread = spawned.ok();
        Self { caller, queue: thread.is_some().then_some(queue), thread, connection }
    }

    pub fn start(&self, call: NonblockingCall) {
        self.send(Message::Call(call));
    }

    /// Waits until every call that was started has ended.
    pub fn finish(&self) {
        let mark = Arc::new(OnceLock::new());
        self.send(Message::Mark(mark.clone()));
        mark.wait();
    }

    fn send(&self, message: Message) {
        match &self.queue {
            Some(queue) => assert!(queue.send(message).is_ok(), "the thread outlasts its queue"),
            // To fail the call here would leave the other ranks waiting for this one.
            None => self.caller.take(message, &self.connection),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.queue = None;
        self.thread.take().map(JoinHandle::join);
        self.caller.state.lock().release(self.caller.comm);
    }
}

/// The thread's side of a handle.
#[derive(Clone)]
struct Caller {
    comm: Comm,
    state: SharedState,
    handle: HandleId,
    other_opens: OtherOpens,
}

impl Caller {
    fn take(&self, message: Message, connection: &Mutex<Option<HubConnection>>) {
        let NonblockingCall { writes, work, completion } = match message {
            Message::Mark(mark) => return mark.set(()).unwrap_or_default(),
            Message::Call(call) => call,
        };
        CONNECTION.set(connection.lock().take());
        let made = match work {
            Work::Move(access) => self.transfer(writes, access),
            Work::Agree(moved) => self.agree(writes, moved),
        };
        CONNECTION.with_borrow_mut(|hub| hub.iter_mut().for_each(HubConnection::idle));
        *connection.lock() = CONNECTION.take();
        completion.set(made).ok();
    }

    /// Waits until all ranks have started the call, and fails if `own` is an error on any.
    fn meet<T>(&self, own: Result<T>) -> Result<T> {
        caught(|| {
            round(HubRequest::Start, &[]);
            self.comm.agree(own)
        })?
    }

    fn agree(&self, writes: bool, moved: Result<u64>) -> Result<u64> {
        let agreed = self.meet(moved);
        if let Err(error) = &agreed
            && writes
        {
            note_partial_write(&mut self.state.lock(), self.handle, error, true);
        }
        agreed
    }

    fn transfer(&self, writes: bool, access: Result<(ViewAccess, UserBuffer)>) -> Result<u64> {
        let (access, buffer) = self.meet(access)?;
        caught(|| self.other_opens.catch_up(self.comm))??;
        let mut locked = caught(|| lock_together(&self.state, self.comm))?;
        let access: Result<_> = Ok(access);
        // If this stops half way through moving writes, the state notes the loss itself.
        let moved =
            caught(|| locked.transfer(self.handle, self.comm, writes, access, buffer.memory()))?;
        Ok(buffer.bytes_in_memory(moved?))
    }
}

/// Turns a lost connection, or a panic, into an error. This rank is then out of step, so it drops
/// its connection, which fails the other ranks' calls too, and all later ones.
fn caught<T>(work: impl FnOnce() -> T) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|cause| {
        CONNECTION.take();
        cause.downcast::<Error>().map_or(Class::INTERNAL.quietly(), |error| *error)
    })
}

fn ask(request: HubRequest, value: &[u8]) -> Result<Vec<u8>> {
    let broken =
        || Class::IO.because("an earlier nonblocking call has lost a rank: open the file again");
    CONNECTION.with_borrow_mut(|hub| hub.as_mut().ok_or_else(broken)?.ask(request, value))
}

/// Sends `value` to the hub, and returns the combination of all ranks' values. [`Collectives`]
/// cannot return an error, so one unwinds the call as far as [`caught`].
fn round(request: HubRequest, value: &[u8]) -> Vec<u8> {
    ask(request, value).unwrap_or_else(|error| resume_unwind(Box::new(error)))
}

/// The collective operations of the ranks' threads, each through its [`CONNECTION`].
struct ThroughHub;

impl Collectives for ThroughHub {
    fn max_each(&self, _: Comm, values: &mut [u64]) {
        for value in values {
            *value = number(&round(HubRequest::Max, &value.to_le_bytes()));
        }
    }

    fn sum(&self, _: Comm, value: u64) -> u64 {
        number(&round(HubRequest::Sum, &value.to_le_bytes()))
    }

    fn broadcast(&self, comm: Comm, bytes: &mut [u8]) {
        let joined = round(HubRequest::Join, if comm.rank == 0 { bytes } else { &[] });
        bytes.copy_from_slice(&joined);
    }

    fn gather(&self, _: Comm, mine: &[u8], all: &mut [u8]) {
        all.copy_from_slice(&round(HubRequest::Join, mine));
    }

    fn gather_uneven(&self, _: Comm, mine: &[u8], _: &[u32], all: &mut [u8], _: bool) {
        let joined = round(HubRequest::Join, mine);
        all.copy_from_slice(&joined[..all.len()]);
    }
}
