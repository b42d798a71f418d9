//! Nonblocking collective calls. A thread for each file makes them, one after another.
//!
//! That thread may not call MPI, so it agrees with the other ranks' threads through the
//! [hub](crate::hub). A collective read or write is also correct if each rank makes it alone, and
//! the ranks do so whenever waiting for each other could hang.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;

use sheaf::Status;
use sheaf_file::{Collectives, Comm, FileState, HandleId, SharedState, lock_together};

use crate::error::{Class, Error, Result};
use crate::file::{File, note_unheard_failure};
use crate::hub::{HubConnection, HubRequest, number};
use crate::user_buffer::UserBuffer;
use crate::view::ViewAccess;

thread_local! {
    static CONNECTION: RefCell<Option<HubConnection>> = const { RefCell::new(None) };
}

/// The result of a call, once it has ended: how many bytes of the caller's memory it moved.
pub type Completion = Arc<OnceLock<Result<u64>>>;

pub struct NonblockingCall {
    /// How many such calls the handle has had before. It is the same on all ranks.
    pub number: u64,
    pub writes: bool,
    pub access: Result<(ViewAccess, UserBuffer)>,
    /// Whether this rank does best to move its bytes alone, once it knows that no rank has an
    /// error.
    pub prefers_alone: bool,
    /// How many bytes this rank has moved already, in atomic mode. Its access is then empty.
    pub moved: u64,
    pub completion: Completion,
}

enum Message {
    Call(NonblockingCall),
    /// The thread sets this cell once all earlier calls have ended.
    Mark(Arc<OnceLock<()>>),
}

pub struct Worker {
    queue: Option<mpsc::Sender<Message>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn spawn(file: &File, connection: HubConnection) -> Result<Self> {
        let Comm { id, rank, size, .. } = file.comm;
        let caller = Caller {
            // MPI's handles have 32 bits, so no communicator of MPI's has this id.
            comm: Comm::new(&ThroughHub, id | 1 << 32, rank, size),
            state: file.open.state().clone(),
            handle: file.open.handle(),
        };
        let (queue, messages) = mpsc::channel();
        let thread = std::thread::Builder::new().name("sheaf-calls".into()).spawn(move || {
            sheaf_net::os::block_signals();
            CONNECTION.set(Some(connection));
            caller.run(messages);
        });
        let thread = thread.map_err(|error| Class::IO.because(format!("no thread: {error}")))?;
        Ok(Self { queue: Some(queue), thread: Some(thread) })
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
        let sent = self.queue.as_ref().map(|queue| queue.send(message).is_ok());
        assert!(sent == Some(true), "the thread outlasts its queue");
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.queue = None;
        self.thread.take().map(JoinHandle::join);
    }
}

/// The thread's side of a handle.
struct Caller {
    comm: Comm,
    state: SharedState,
    handle: HandleId,
}

impl Caller {
    fn run(self, messages: mpsc::Receiver<Message>) {
        for message in messages {
            match message {
                Message::Mark(mark) => _ = mark.set(()),
                Message::Call(call) => {
                    let moved_before = call.moved;
                    let completion = call.completion.clone();
                    let made = caught(|| self.make_call(call));
                    completion.set(made.and_then(|moved| Ok(moved_before + moved?))).ok();
                }
            }
        }
        self.state.lock().release(self.comm);
    }

    /// Makes a call together with the other ranks if that is possible, and otherwise alone.
    fn make_call(&self, call: NonblockingCall) -> Result<u64> {
        let NonblockingCall { number, writes, access, prefers_alone, .. } = call;
        let needs_others = access.is_err() || !prefers_alone;
        let start = HubRequest::Start { call: number, needs_others };
        let is_together = ask(start, &[]).inspect_err(warn).is_ok_and(|reply| reply == [1]);
        let check_arguments = || self.comm.agree(access.as_ref().map(drop).map_err(Error::clone));
        let checked = is_together.then(|| caught(check_arguments).inspect_err(warn).ok()).flatten();
        if let Some(mut locked) = checked
            .transpose()?
            .and_then(|()| caught(|| lock_together(&self.state, self.comm)).inspect_err(warn).ok())
        {
            return self.transfer(&mut locked, self.comm, writes, access?);
        }
        let mut locked = self.state.lock();
        if let Err(error) = &access
            && writes
        {
            note_unheard_failure(&mut locked, self.handle, error);
        }
        self.transfer(&mut locked, Comm::ALONE, writes, access?)
    }

    fn transfer(
        &self,
        locked: &mut FileState,
        comm: Comm,
        writes: bool,
        (access, buffer): (ViewAccess, UserBuffer),
    ) -> Result<u64> {
        let access: Result<_> = Ok(access);
        match caught(|| locked.transfer(self.handle, comm, writes, access, buffer.memory())) {
            Ok(moved) => Ok(buffer.bytes_in_memory(moved?)),
            Err(error) => {
                warn(&error);
                // Writes may be missing, also earlier ones that the call was publishing.
                let loss = Status::Unavailable.because("a nonblocking call has stopped half way");
                locked.note_loss(Err(loss)).ok();
                Err(error)
            }
        }
    }
}

/// Turns a lost connection, or a panic, into an error.
fn caught<T>(work: impl FnOnce() -> T) -> Result<T> {
    let error = |cause: Box<dyn std::any::Any + Send>| cause.downcast::<Error>().map(|it| *it);
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|cause| error(cause).unwrap_or(Class::INTERNAL.quietly()))
}

/// Prints a warning once, and drops the connection, so that this thread makes all further calls
/// alone.
fn warn(Error { message, .. }: &Error) {
    if let (Some(_), Some(why)) = (CONNECTION.take(), message) {
        Class::IO.because(format!("{why}. Nonblocking collective calls will be slower")).print();
    }
}

fn ask(request: HubRequest, value: &[u8]) -> Result<Vec<u8>> {
    CONNECTION.with_borrow_mut(|hub| hub.as_mut().ok_or(Class::IO.quietly())?.ask(request, value))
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
