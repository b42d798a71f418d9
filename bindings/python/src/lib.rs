//! The native part of the Python package, which `sheaf/_native.pyi` declares.
//!
//! It knows nothing of numpy: memory arrives as buffers of bytes, which cannot be freed or moved
//! while they are held. The interpreter's lock is released for every wait.

#![allow(unsafe_code)]

mod metadata;
mod plain;

use std::borrow::Cow;
use std::path::PathBuf;

use parking_lot::Mutex;
use pyo3::buffer::{PyBuffer, PyUntypedBuffer};
use pyo3::exceptions::{PyException, PyMemoryError, PyValueError};
use pyo3::prelude::*;
use sheaf::{
    Block, Buffers, Cells, Checkpoint, Element, Location, Order, Outcome, Piece, Rank, Settings,
    SheafError, Status, View, ViewMut,
};

use crate::metadata::PlainMetadata;
use crate::plain::PlainBlock;

/// The exception that stands for an error.
fn raise(SheafError { status, message }: SheafError) -> PyErr {
    Python::attach(|py| {
        let errors = py.import("sheaf._errors");
        let error = errors.and_then(|errors| errors.call_method1("of", (status as u8, message)));
        error.map_or_else(|error| error, PyErr::from_value)
    })
}

fn number(outcome: Outcome) -> Result<u64, SheafError> {
    outcome.map(|report| report.checkpoint.0)
}

/// Where a buffer's bytes are, and how many.
fn extent(buffer: &PyUntypedBuffer, is_written: bool) -> PyResult<(*mut u8, usize)> {
    let is_contiguous = buffer.is_c_contiguous() || buffer.is_fortran_contiguous();
    match (is_contiguous, is_written && buffer.readonly()) {
        (false, _) => Err(PyValueError::new_err("its memory is not contiguous")),
        (_, true) => Err(PyValueError::new_err("its memory is read-only")),
        _ => Ok((buffer.buf_ptr().cast(), buffer.len_bytes())),
    }
}

/// A block and its memory, as `sheaf._arrays.NativeBlock` has them.
#[derive(FromPyObject)]
struct NativeBlock {
    name: String,
    element: String,
    is_fortran: bool,
    shape: Vec<u64>,
    part: Option<(Vec<u64>, Vec<u64>)>,
    halo: (Vec<u64>, Vec<u64>),
    /// A map, and the first and the end of the axes through which its ids count.
    mapping: Option<(Py<Map>, usize, usize)>,
    memory: PyBuffer<u8>,
    /// If a load fills a copy, the cells that get its values.
    stands_for: Option<Vec<Strided>>,
}

/// The address of some cells, the bytes of each, and the extent and the stride of each axis.
type Strided = (usize, usize, Vec<(usize, isize)>);

impl NativeBlock {
    fn block(&self) -> PyResult<Block> {
        let Self { name, element, shape, part, halo, .. } = self;
        let known = Element::ALL.into_iter().find(|known| known.to_string() == *element);
        let unknown = || PyValueError::new_err(format!("its array {name} cannot hold {element}"));
        let order = if self.is_fortran { Order::Fortran } else { Order::C };
        let block = Block::whole(name, known.ok_or_else(unknown)?, order, shape);
        let block = block.halo(&halo.0, &halo.1);
        if let Some((map, first, end)) = &self.mapping {
            return Ok(block.by_map(&map.get().0, *first..*end));
        }
        Ok(part.iter().fold(block, |block, (start, count)| block.part(start, count)))
    }
}

/// One item of what `sheaf._arrays.describe` gives.
enum Described {
    Plain(Py<PlainBlock>),
    Other(Box<NativeBlock>),
}

impl Described {
    fn block(&self) -> PyResult<Cow<'_, Block>> {
        match self {
            Self::Plain(plain) => Ok(Cow::Borrowed(&plain.get().block)),
            Self::Other(other) => other.block().map(Cow::Owned),
        }
    }

    fn stands_for(&self) -> Option<Vec<Cells>> {
        let Self::Other(other) = self else { return None };
        let cells = |(first, width, axes): &Strided| Cells::new(*first, *width, axes);
        Some(other.stands_for.as_ref()?.iter().map(cells).collect())
    }

    fn memory(&self) -> &PyUntypedBuffer {
        match self {
            Self::Plain(plain) => &plain.get().memory,
            Self::Other(other) => &other.memory,
        }
    }
}

/// Gives `call` views of `arrays`.
fn with_views<T>(
    arrays: &[Described],
    is_written: bool,
    call: impl FnOnce(Vec<View<'_>>) -> PyResult<T>,
) -> PyResult<T> {
    let blocks: Vec<_> = arrays.iter().map(Described::block).collect::<PyResult<_>>()?;
    let views = blocks.iter().zip(arrays).map(|(block, array)| {
        let (start, bytes) = extent(array.memory(), is_written)?;
        // SAFETY: the buffer is held for longer than the view.
        Ok(unsafe { View::from_raw(block, start, bytes) })
    });
    call(views.collect::<PyResult<_>>()?)
}

/// Gives `call` views by which a load fills `arrays`.
fn with_views_to_fill<T>(
    arrays: &[Described],
    call: impl FnOnce(&mut [ViewMut<'_>]) -> PyResult<T>,
) -> PyResult<T> {
    let originals = Vec::from_iter(arrays.iter().map(Described::stands_for));
    with_views(arrays, true, |views| {
        // SAFETY: the memory can be written, and the caller is told to leave it alone.
        let views = views.into_iter().map(|view| unsafe { ViewMut::from_view(view) });
        let views = views.zip(&originals).map(|(view, cells)| view.standing_for(cells.as_deref()));
        call(&mut Vec::from_iter(views))
    })
}

fn writable_bytes(buffer: &mut PyBuffer<u8>) -> PyResult<&mut [u8]> {
    Ok(match extent(buffer, true)? {
        (_, 0) => &mut [],
        // SAFETY: it is held and writable, and the caller is told to leave it alone.
        (start, length) => unsafe { std::slice::from_raw_parts_mut(start, length) },
    })
}

#[pyclass(frozen)]
struct Map(sheaf::Map);

#[pymethods]
impl Map {
    #[new]
    fn new(ids: PyBuffer<i64>, owned: usize) -> PyResult<Self> {
        if !ids.is_c_contiguous() {
            return Err(PyValueError::new_err("its ids are not contiguous"));
        }
        let ids: &[i64] = match ids.item_count() {
            0 => &[],
            // SAFETY: the buffer is held, has so many aligned ids, and the interpreter's lock is kept.
            count => unsafe { std::slice::from_raw_parts(ids.buf_ptr().cast(), count) },
        };
        sheaf::new_map(ids, owned).map(Self).map_err(memory_error)
    }
}

#[pyclass(frozen)]
struct Pinned(sheaf::Pinned);

#[pymethods]
impl Pinned {
    #[getter]
    fn number(&self) -> u64 {
        self.0.number.0
    }

    #[getter]
    fn size(&self) -> u64 {
        self.0.size
    }

    #[getter]
    fn arrays(&self) -> Vec<(String, String, bool, Vec<u64>, u64)> {
        let arrays = self.0.arrays.iter().map(|(array, offset)| {
            let is_fortran = array.order == Order::Fortran;
            (array.name.clone(), array.element.to_string(), is_fortran, array.shape.clone(), offset)
        });
        arrays.collect()
    }

    #[getter]
    fn metadata(&self) -> PlainMetadata {
        self.0.arrays.metadata().into()
    }

    /// Bytes from which another process can restore it.
    fn to_bytes(&self) -> Vec<u8> {
        self.0.to_bytes()
    }

    #[staticmethod]
    fn from_bytes(bytes: &[u8]) -> PyResult<Self> {
        sheaf::Pinned::from_bytes(bytes).map(Self).map_err(raise)
    }
}

#[pyclass(frozen)]
struct Saving(sheaf::Saving);

#[pymethods]
impl Saving {
    fn test(&self) -> bool {
        self.0.has_ended()
    }

    fn wait(&self, py: Python<'_>) -> PyResult<u64> {
        py.detach(|| number(self.0.wait())).map_err(raise)
    }
}

struct JoinedJob {
    // Declared first, since dropping it waits for a save that may be reading what was lent.
    job: sheaf::Job,
    lent: Vec<Described>,
}

/// What the job's lock guards. No Python code runs while that is held, since it may call the job, as a
/// signal's handler does.
enum State {
    Joined(Box<JoinedJob>),
    /// A resume has taken the job out, since it runs Python code between its steps.
    Resuming {
        last_save: Option<sheaf::Saving>,
        /// That code has left the job, which the resume is to carry out.
        is_left: bool,
    },
    Left,
}

fn has_been_left() -> SheafError {
    Status::Invalid.because("the job has been left")
}

impl State {
    fn joined(&mut self) -> Result<&mut JoinedJob, SheafError> {
        match self {
            Self::Joined(joined) => Ok(joined),
            Self::Resuming { is_left: false, .. } => {
                Err(Status::Invalid
                    .because("the job is within a resume, and makes one call at a time"))
            }
            _ => Err(has_been_left()),
        }
    }

    /// Puts `next` in the place of a job that is joined, and gives that.
    fn take_for(&mut self, next: Self) -> Option<JoinedJob> {
        match std::mem::replace(self, next) {
            Self::Joined(joined) => Some(*joined),
            other => {
                *self = other;
                None
            }
        }
    }
}

/// How far a rank has come. An exception does not tell: a signal's handler may raise one at any time.
#[derive(Clone, Copy, Default, IntoPyObject)]
struct Progress(
    /// How many collective calls it has entered.
    u64,
    /// The status of the last of them, or 0 if that went to the background.
    u8,
);

#[pyclass(frozen)]
struct Job {
    #[pyo3(get)]
    rank: u32,
    #[pyo3(get)]
    size: u32,
    state: Mutex<State>,
    progress: Mutex<Progress>,
    /// How often it has entered `should_stop`, which is not one of those calls.
    polls: Mutex<u64>,
    /// The process that has joined.
    pid: u32,
}

impl Drop for Job {
    fn drop(&mut self) {
        // Dropping it would wait for threads that only the parent has.
        if self.is_in_forked_child() {
            std::mem::forget(self.state.get_mut().take_for(State::Left));
        }
    }
}

impl Job {
    fn join_with(
        py: Python<'_>,
        settings: impl FnOnce() -> Result<Settings, SheafError> + Send,
    ) -> PyResult<Self> {
        sheaf::log_to_stderr();
        let job = py.detach(|| sheaf::Job::join_with(&settings()?)).map_err(raise)?;
        let (rank, size) = (job.rank().0, job.size());
        let state = Mutex::new(State::Joined(Box::new(JoinedJob { job, lent: Vec::new() })));
        Ok(Self {
            rank,
            size,
            state,
            progress: Mutex::default(),
            polls: Mutex::default(),
            pid: std::process::id(),
        })
    }

    fn is_in_forked_child(&self) -> bool {
        self.pid != std::process::id()
    }

    /// Makes one collective call.
    fn call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut JoinedJob) -> Result<T, SheafError> + Send,
    ) -> PyResult<T> {
        self.with_joined(py, |joined| {
            let outcome = call(joined);
            self.count_call(outcome.as_ref().map_or_else(|error| error.status as u8, |_| 0));
            outcome
        })
    }

    fn count_call(&self, status: u8) {
        let mut progress = self.progress.lock();
        *progress = Progress(progress.0 + 1, status);
    }

    fn with_joined<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut JoinedJob) -> Result<T, SheafError> + Send,
    ) -> PyResult<T> {
        self.with_state(py, |state| call(state.joined()?))
    }

    fn with_state<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut State) -> Result<T, SheafError> + Send,
    ) -> PyResult<T> {
        if self.is_in_forked_child() {
            return Err(raise(Status::Invalid.because("a job cannot be used after a fork")));
        }
        py.detach(|| call(&mut self.state.lock())).map_err(raise)
    }

    /// Loads, within a resume, the blocks that `describe` gives for the checkpoint that was `found`. An exception
    /// that is to come out of the resume as itself becomes its `interruption`.
    fn load_described(
        &self,
        job: &mut sheaf::Job,
        found: &sheaf::Pinned,
        describe: &Py<PyAny>,
        interruption: &mut Option<PyErr>,
    ) -> Outcome {
        let mut is_of_a_handler = false;
        let described = Python::attach(|py| {
            // Signals that came during the wait would otherwise seem to be mistakes in the layout.
            py.check_signals().inspect_err(|_| is_of_a_handler = true)?;
            native_blocks(&describe.bind(py).call1((Pinned(found.clone()),))?)
        });
        let is_left = matches!(*self.state.lock(), State::Resuming { is_left: true, .. });
        let loaded = described.and_then(|arrays| match is_left {
            true => Ok(Err(has_been_left())),
            false => with_views_to_fill(&arrays, |views| Ok(job.load_pinned(found, views))),
        });
        loaded.unwrap_or_else(|error| {
            let (refusal, is_mistake) = Python::attach(|py| {
                let is_mistake = !is_of_a_handler && error.is_instance_of::<PyException>(py);
                (refusal_for(py, &error, is_mistake), is_mistake)
            });
            *interruption = (!is_mistake).then_some(error);
            // The other ranks are in the load by now.
            if is_left { Err(has_been_left()) } else { job.refuse_with(refusal) }
        })
    }
}

/// A plain `MemoryError`, since only this rank has it so far.
fn memory_error(error: SheafError) -> PyErr {
    PyMemoryError::new_err(error.message)
}

/// Copies a sequence of (offset, length). Extracting a `Vec` would abort if there were no memory.
fn pieces(pairs: &Bound<'_, PyAny>) -> PyResult<Vec<Piece>> {
    let mut pieces = sheaf::list_with_room_for(pairs.len()?).map_err(memory_error)?;
    for pair in pairs.try_iter()? {
        let (offset, length) = pair?.extract()?;
        pieces.push(Piece { offset, length });
    }
    Ok(pieces)
}

fn native_blocks(arrays: &Bound<'_, PyAny>) -> PyResult<Vec<Described>> {
    ensure_room_for_blocks(arrays.len()?)?;
    let described = |item: Bound<'_, PyAny>| match item.cast::<PlainBlock>() {
        Ok(plain) => Ok(Described::Plain(plain.clone().unbind())),
        Err(_) => item.extract().map(|other| Described::Other(Box::new(other))),
    };
    arrays.try_iter()?.map(|item| described(item?)).collect()
}

fn refusal(why: String, is_out_of_memory: bool) -> SheafError {
    match is_out_of_memory {
        // Python's own `MemoryError` has no message.
        true if why.is_empty() => Status::NoMemory.because("Python has run out of memory"),
        true => Status::NoMemory.because(why),
        false => Status::Invalid.because(why),
    }
}

/// What a rank refuses a call with, if preparing it has raised this `error`.
fn refusal_for(py: Python<'_>, error: &PyErr, is_mistake: bool) -> SheafError {
    if is_mistake {
        return refusal(error.value(py).to_string(), error.is_instance_of::<PyMemoryError>(py));
    }
    let name = error.get_type(py).name().map(|name| name.to_string()).unwrap_or_default();
    Status::Invalid.because(format!("it was interrupted by {name}"))
}

#[pymethods]
impl Job {
    /// Joins the job in the environment, or else one of a single rank, with this name. That one
    /// saves to the given cluster file or folder, or to where the environment says.
    #[new]
    fn join(py: Python<'_>, alone: Option<(Option<PathBuf>, String)>) -> PyResult<Self> {
        Self::join_with(py, || match alone {
            Some((path, name)) => Settings::alone_at(Location::at_or_from_env(path)?, &name),
            None => Settings::from_env(),
        })
    }

    #[staticmethod]
    fn join_as(py: Python<'_>, name: &str, rank: u32, size: u32) -> PyResult<Self> {
        Self::join_with(py, || Settings::for_part(name, Rank(rank), size))
    }

    #[getter]
    fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    fn save(
        &self,
        py: Python<'_>,
        file: &str,
        checkpoint: u64,
        arrays: &Bound<'_, PyAny>,
        metadata: PlainMetadata,
    ) -> PyResult<u64> {
        let arrays = native_blocks(arrays)?;
        let (checkpoint, metadata) = (Checkpoint(checkpoint), metadata.into());
        with_views(&arrays, false, |views| {
            self.call(py, |joined| {
                number(joined.job.save_with(file, checkpoint, &views, &metadata))
            })
        })
    }

    fn begin_save(
        &self,
        py: Python<'_>,
        file: &str,
        checkpoint: u64,
        arrays: &Bound<'_, PyAny>,
        metadata: PlainMetadata,
        snapshot: bool,
    ) -> PyResult<Saving> {
        let arrays = native_blocks(arrays)?;
        let (checkpoint, metadata) = (Checkpoint(checkpoint), metadata.into());
        let buffers = if snapshot { Buffers::Snapshot } else { Buffers::Lent };
        // One lock covers beginning and keeping, so that no thread can come between the two.
        let (saving, _released) = self.with_joined(py, |JoinedJob { job, lent }| {
            let saving = with_views(&arrays, false, |views| {
                // SAFETY: what is lent is kept until a later save has begun, or the job is gone.
                Ok(unsafe { job.begin_save_from(buffers, file, checkpoint, &views, metadata) })
            });
            if saving.is_ok() {
                self.count_call(0);
            }
            let is_replaced = saving.is_ok() && !snapshot;
            Ok((saving, if is_replaced { std::mem::replace(lent, arrays) } else { arrays }))
        })?;
        saving?.map(Saving).map_err(raise)
    }

    fn pin(&self, py: Python<'_>, file: &str, checkpoint: Option<u64>) -> PyResult<Pinned> {
        let wanted = checkpoint.filter(|number| *number > 0).map(Checkpoint);
        let pinned = self.call(py, |joined| joined.job.pin(file, wanted))?;
        // A handler's exception comes from this call, and not from whatever a load prepares next.
        py.check_signals().map(|()| Pinned(pinned))
    }

    fn load(&self, py: Python<'_>, pinned: &Pinned, arrays: &Bound<'_, PyAny>) -> PyResult<u64> {
        let arrays = native_blocks(arrays)?;
        with_views_to_fill(&arrays, |views| {
            self.call(py, |joined| number(joined.job.load_pinned(&pinned.0, views)))
        })
    }

    fn write(
        &self,
        py: Python<'_>,
        file: &str,
        checkpoint: u64,
        size: u64,
        pairs: &Bound<'_, PyAny>,
        buffer: PyBuffer<u8>,
    ) -> PyResult<u64> {
        let bytes = match extent(&buffer, false)? {
            (_, 0) => &[],
            // SAFETY: the buffer is held, and the caller is told to leave it alone.
            (start, length) => unsafe { std::slice::from_raw_parts(start, length) },
        };
        let checkpoint = Checkpoint(checkpoint);
        let pieces = pieces(pairs)?;
        self.call(py, |joined| number(joined.job.write_all(file, checkpoint, size, &pieces, bytes)))
    }

    fn read(
        &self,
        py: Python<'_>,
        pinned: &Pinned,
        pairs: &Bound<'_, PyAny>,
        mut buffer: PyBuffer<u8>,
    ) -> PyResult<u64> {
        let bytes = writable_bytes(&mut buffer)?;
        let pieces = pieces(pairs)?;
        self.call(py, |joined| number(joined.job.read_pinned(&pinned.0, &pieces, bytes)))
    }

    /// `describe` gives the blocks to fill from a checkpoint that has been found, or raises.
    fn resume(&self, py: Python<'_>, file: &str, describe: Py<PyAny>) -> PyResult<u64> {
        let mut joined = self.with_state(py, |state| {
            let last_save = state.joined()?.job.saving().cloned();
            state.take_for(State::Resuming { last_save, is_left: false }).ok_or_else(has_been_left)
        })?;
        let mut interruption = None;
        let (resumed, is_left) = py.detach(|| {
            let resumed = joined.job.resume_with(file, |job, found| {
                self.load_described(job, found, &describe, &mut interruption)
            });
            self.count_call(resumed.as_ref().map_or_else(|error| error.status as u8, |_| 0));
            let before =
                std::mem::replace(&mut *self.state.lock(), State::Joined(Box::new(joined)));
            (resumed, matches!(before, State::Resuming { is_left: true, .. }))
        });
        let left = if is_left { self.leave(py) } else { Ok(()) };
        match interruption {
            Some(interruption) => Err(interruption),
            None => left.and(resumed.map(|number| number.0).map_err(raise)),
        }
    }

    fn resume_pieces(
        &self,
        py: Python<'_>,
        file: &str,
        pairs: &Bound<'_, PyAny>,
        mut buffer: PyBuffer<u8>,
    ) -> PyResult<u64> {
        let pieces = pieces(pairs)?;
        let bytes = writable_bytes(&mut buffer)?;
        self.call(py, |joined| joined.job.resume_pieces(file, &pieces, bytes))
            .map(|number| number.0)
    }

    fn checkpoints(&self, py: Python<'_>, file: &str) -> PyResult<Vec<u64>> {
        let kept = self.call(py, |joined| joined.job.checkpoints(file))?;
        Ok(kept.into_iter().map(|number| number.0).collect())
    }

    fn go_back(&self, py: Python<'_>, file: &str, checkpoint: u64) -> PyResult<()> {
        self.call(py, |joined| joined.job.go_back(file, Checkpoint(checkpoint)))
    }

    fn pin_checkpoint(&self, py: Python<'_>, file: &str, checkpoint: u64) -> PyResult<()> {
        self.call(py, |joined| joined.job.pin_checkpoint(file, Checkpoint(checkpoint)))
    }

    fn unpin(&self, py: Python<'_>, file: &str, checkpoint: u64) -> PyResult<()> {
        self.call(py, |joined| joined.job.unpin(file, Checkpoint(checkpoint)))
    }

    fn refuse(&self, py: Python<'_>, why: String, is_out_of_memory: bool) -> PyResult<u64> {
        self.call(py, |joined| number(joined.job.refuse_with(refusal(why, is_out_of_memory))))
    }

    fn begin_refusal(
        &self,
        py: Python<'_>,
        why: String,
        is_out_of_memory: bool,
    ) -> PyResult<Saving> {
        let error = refusal(why, is_out_of_memory);
        let begun = self.call(py, |joined| Ok(joined.job.begin_refusal_with(error)))?;
        begun.map(Saving).map_err(raise)
    }

    #[getter]
    fn polls(&self) -> u64 {
        *self.polls.lock()
    }

    fn should_stop(&self, py: Python<'_>, flag: bool) -> PyResult<bool> {
        *self.polls.lock() += 1;
        self.with_joined(py, |joined| joined.job.should_stop(flag))
    }

    fn refuse_should_stop(&self, py: Python<'_>, why: &str) -> PyResult<bool> {
        self.with_joined(py, |joined| joined.job.refuse_should_stop(why))
    }

    fn saving(&self, py: Python<'_>) -> PyResult<Option<Saving>> {
        let last_save = self.with_state(py, |state| match state {
            State::Resuming { last_save, .. } => Ok(last_save.clone()),
            _ => Ok(state.joined()?.job.saving().cloned()),
        });
        Ok(last_save?.map(Saving))
    }

    fn leave(&self, py: Python<'_>) -> PyResult<()> {
        if self.is_in_forked_child() {
            return Ok(());
        }
        let leave = |JoinedJob { job, lent }| (job.leave(), lent);
        let left = py.detach(|| {
            let mut state = self.state.lock();
            if let State::Resuming { is_left, .. } = &mut *state {
                *is_left = true;
            }
            state.take_for(State::Left).map(leave)
        });
        left.map_or(Ok(()), |(last_save, _released)| last_save.map_err(raise))
    }
}

/// The folder or the cluster file that the environment names.
#[pyfunction]
fn store_path() -> Option<PathBuf> {
    sheaf::log_to_stderr();
    let location = Location::at_or_from_env(None).ok()?;
    let (Location::Cluster(path, ..) | Location::Folder(path, ..)) = location;
    Some(path)
}

#[pyfunction]
fn version() -> &'static str {
    sheaf::VERSION
}

/// Raises unless there is memory to describe so many blocks.
#[pyfunction]
fn ensure_room_for_blocks(count: usize) -> PyResult<()> {
    sheaf::ensure_room_for_blocks(count).map_err(memory_error)
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::plain::{PlainBlock, plain_block};
    #[pymodule_export]
    use super::{Job, Map, Pinned, Saving, ensure_room_for_blocks, store_path, version};
}
