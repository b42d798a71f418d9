//! Nonblocking collective calls. A thread for each file makes them, one after another.
//!
//! That thread may not call MPI, so it agrees with those of the other ranks through the
//! [hub](crate::hub). Any such call is also correct if each rank makes it alone. So the ranks do
//! that whenever waiting for each other could hang: see [`lock_together`].

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::MutexGuard;

use crate::budget::State;
use crate::buffer::Buffer;
use crate::error::{Class, Error, Result};
use crate::hub::{Connection, Peers, Request};
use crate::mpi::Comm;
use crate::share::Share;
use crate::view::Access;

/// How often, and for how long each time, the ranks try to take the file all at once.
const TRIES: u32 = 100;
const EACH_TRY: Duration = Duration::from_millis(10);

/// A request can end before its call has left the queue. This bounds the memory that those take.
const MOST_UNAWAITED: usize = 256;

thread_local! {
    static CONNECTION: RefCell<Option<Connection>> = const { RefCell::new(None) };
    static PEERS: RefCell<Option<Peers>> = const { RefCell::new(None) };
}

/// The result of a call, once it has ended: how many bytes of the caller's memory it moved.
pub type Completion = Arc<OnceLock<Result<u64>>>;

pub struct Call {
    /// How many such calls the handle has had before. It is the same on all ranks.
    pub number: u64,
    pub writes: bool,
    pub access: Result<(Access, Buffer)>,
    pub completion: Completion,
}

enum Message {
    Call(Call, Arc<()>),
    /// It is set once all earlier calls have ended.
    Mark(Arc<OnceLock<()>>),
}

pub struct Worker {
    /// Each call that has yet to end holds a reference.
    backlog: Arc<()>,
    queue: Option<mpsc::Sender<Message>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn spawn(comm: Comm, state: Arc<State>, connection: Connection) -> Result<Self> {
        let (queue, messages) = mpsc::channel();
        let thread = std::thread::Builder::new().name("sheaf-calls".into()).spawn(move || {
            sheaf_net::os::block_signals();
            CONNECTION.set(Some(connection));
            run(comm.without_mpi(), &state, messages);
        });
        let thread = thread.map_err(|error| Class::IO.because(format!("no thread: {error}")))?;
        Ok(Self { backlog: Arc::default(), queue: Some(queue), thread: Some(thread) })
    }

    pub fn start(&self, call: Call) {
        self.send(Message::Call(call, self.backlog.clone()));
    }

    /// Whether so many calls are queued that the program should have to wait for its next.
    pub fn is_behind(&self) -> bool {
        Arc::strong_count(&self.backlog) > MOST_UNAWAITED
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

fn run(comm: Comm, state: &State, messages: mpsc::Receiver<Message>) {
    let mut has_sought_peers = false;
    for message in messages {
        match message {
            Message::Mark(mark) => _ = mark.set(()),
            Message::Call(Call { number, writes, access, completion }, _in_backlog) => {
                let has_bytes = access.as_ref().is_ok_and(|(access, _)| access.length > 0);
                let start = Request::Start { call: number, has_bytes };
                let made = caught(|| match lock_together(comm, state, start) {
                    Some(mut share) => {
                        let needs_peers = share.contents.is_ordinary();
                        if needs_peers && !std::mem::replace(&mut has_sought_peers, true) {
                            PEERS.set(with_hub(Peers::new).inspect_err(warn).ok().flatten());
                        }
                        make(&mut share, comm, writes, access)
                    }
                    None if !has_bytes => access.map(|_| 0),
                    None => make(&mut state.lock(), Comm::ALONE, writes, access),
                });
                completion.set(made.and_then(|result| result)).ok();
            }
        }
    }
    PEERS.take();
    state.lock().contents.release(comm);
}

/// The file, if all ranks have started the call and all could take it.
///
/// The application's thread may hold the file in a barrier, and wait there for a rank that is
/// itself waiting for this call. So no rank keeps the file unless all have it.
fn lock_together(comm: Comm, state: &State, start: Request) -> Option<MutexGuard<'_, Share>> {
    let is_together = ask(start, &[]).inspect_err(warn).ok()? == [1];
    for _ in (0..TRIES).filter(|_| is_together) {
        let share = state.try_lock_for(EACH_TRY);
        if caught(|| comm.max(share.is_none().into())).inspect_err(warn).ok()? == 0 {
            return share;
        }
        share.into_iter().for_each(MutexGuard::unlock_fair);
    }
    None
}

fn make(
    share: &mut Share,
    comm: Comm,
    writes: bool,
    access: Result<(Access, Buffer)>,
) -> Result<u64> {
    let (access, buffer) = match access {
        Ok((access, buffer)) => (Ok(access), buffer),
        Err(error) => (Err(error), Buffer::empty()),
    };
    match caught(|| share.transfer(comm, writes, access, buffer.memory())) {
        Ok(moved) => Ok(buffer.bytes_in_memory(moved?)),
        // The call stopped half way, so writes may be missing.
        Err(error) => share.or_lose(Err(error).inspect_err(warn)).map(|()| 0),
    }
}

/// Turns a lost connection, or a panic, into an error.
fn caught<T>(work: impl FnOnce() -> T) -> Result<T> {
    let error = |cause: Box<dyn std::any::Any + Send>| cause.downcast::<Error>().map(|it| *it);
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|cause| error(cause).unwrap_or(Class::INTERNAL.quietly()))
}

/// Gives up the connections, so that this thread makes all further calls alone.
fn warn(Error { message, .. }: &Error) {
    PEERS.take();
    if let (Some(_), Some(why)) = (CONNECTION.take(), message) {
        Class::IO.because(format!("{why}. Nonblocking collective calls will be slower")).print();
    }
}

fn with_hub<T>(work: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
    CONNECTION.with_borrow_mut(|connection| work(connection.as_mut().ok_or(Class::IO.quietly())?))
}

fn ask(request: Request, value: &[u8]) -> Result<Vec<u8>> {
    with_hub(|hub| hub.ask(request, value))
}

/// Whether this thread may [`swap`]. It is the same on all ranks.
pub fn has_peers() -> bool {
    PEERS.with_borrow(Option::is_some)
}

/// As [`Peers::swap`]. A failure unwinds the call.
pub fn swap(sent: (u32, &[u8]), received: (u32, &mut [u8])) {
    let swap = |peers: &mut Peers| with_hub(|hub| peers.swap(hub, sent, received));
    let swapped = PEERS.with_borrow_mut(|peers| swap(peers.as_mut().ok_or(Class::IO.quietly())?));
    swapped.unwrap_or_else(|error| resume_unwind(Box::new(error)))
}

/// One round with the other ranks' threads. A [`Comm`] cannot fail, so a failure unwinds the call.
pub fn exchange(request: Request, value: &[u8]) -> Vec<u8> {
    ask(request, value).unwrap_or_else(|error| resume_unwind(Box::new(error)))
}
