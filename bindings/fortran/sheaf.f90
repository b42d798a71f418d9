! Sheaf for Fortran: a thin layer on sheaf.h, which says what each call promises.
!
! An assignment may move a variable, a compiler may pass a temporary copy of one, and a model may use one
! work array for many fields. So a variable is touched only when it is known to be what the model means:
!
! - `sheaf_lend` names it in the call's own statement, and nothing is copied.
! - `add` within `add_fields` copies it at once. A load runs `add_fields` three times: to learn the
!   blocks, and when all else is loaded, to hand their cells over and to see that the model has kept them.
! - `add` anywhere else takes only a static variable, whose cells no other such entry shares.
!
! A mistake in a layout is kept until the next collective call, which then fails on all ranks alike.
!
! Models compile this one file with their own compilers and flags. For -fno-automatic, a procedure that
! needs fresh variables is RECURSIVE. For -fno-realloc-lhs, nothing is allocated by an assignment.
module sheaf
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version
  implicit none
  private
  public :: sheaf_join, sheaf_join_as, sheaf_leave, sheaf_rank, sheaf_size, sheaf_last_error
  public :: sheaf_save, sheaf_load, sheaf_begin_save, sheaf_test, sheaf_wait, sheaf_lend
  public :: sheaf_resume, sheaf_resume_pieces, sheaf_checkpoints, sheaf_find, sheaf_inquire
  public :: sheaf_go_back, sheaf_pin, sheaf_unpin
  public :: sheaf_map_new, sheaf_map_free, sheaf_should_stop, sheaf_version
  public :: sheaf_write_all, sheaf_read_all, sheaf_get_attribute, sheaf_get_dimension

  integer, parameter, public :: SHEAF_OK = 0, SHEAF_INVALID = 1, SHEAF_NOT_COMMITTED = 2, &
    SHEAF_EXPIRED = 3, SHEAF_PEER_LOST = 4, SHEAF_UNAVAILABLE = 5, SHEAF_NO_SPACE = 6, &
    SHEAF_CORRUPT = 7, SHEAF_CONFLICT = 8, SHEAF_DENIED = 9, SHEAF_NO_MEMORY = 10

  ! The types of cells, as sheaf_inquire gives them.
  integer, parameter, public :: SHEAF_INT8 = 1, SHEAF_INT16 = 2, SHEAF_INT32 = 3, SHEAF_INT64 = 4, &
    SHEAF_UINT8 = 5, SHEAF_UINT16 = 6, SHEAF_UINT32 = 7, SHEAF_UINT64 = 8, SHEAF_FLOAT32 = 9, &
    SHEAF_FLOAT64 = 10, SHEAF_COMPLEX64 = 11, SHEAF_COMPLEX128 = 12, SHEAF_CHAR = 13, SHEAF_BOOL = 14, &
    SHEAF_FLOAT16 = 15, SHEAF_BFLOAT16 = 16, SHEAF_FLOAT8_E4M3FN = 17, SHEAF_FLOAT8_E5M2 = 18

  integer, parameter :: MAX_AXES = 8, MAX_RANK = 15, ORDER_C = 0, ORDER_FORTRAN = 1
  integer, parameter :: UTF8 = 100
  ! With this in its type, a block is saved only if all cells of its array are.
  integer(c_int), parameter :: MAY_BE_LONGER = 2**30
  ! SHEAF_MAPPED, which is the count along an axis that a map has.
  integer(c_int64_t), parameter :: MAPPED = ibset(int(z"6d6170", c_int64_t), 63)
  ! The library refuses a longer name, so one that has been cut to this length is refused too.
  integer, parameter :: NAME_ROOM = 256

  type, public :: sheaf_job
    private
    type(c_ptr) :: handle = c_null_ptr
  end type

  ! Which cells of an unstructured mesh this rank holds.
  type, public :: sheaf_map
    private
    integer(c_int64_t) :: handle = 0, length = 0
  end type

  ! Bytes of a file, counted from 0.
  type, public, bind(c) :: sheaf_piece
    integer(c_int64_t) :: offset, length
  end type

  type, bind(c) :: sheaf_array
    type(c_ptr) :: name = c_null_ptr, data = c_null_ptr
    integer(c_int) :: type = 0, order = ORDER_FORTRAN, axes = 0, replicated = 0
    integer(c_int64_t), dimension(MAX_AXES) :: shape = 0, start = 0, count = 0
    integer(c_int64_t), dimension(MAX_AXES) :: before = 0, after = 0
    type(c_ptr) :: refusal = c_null_ptr
  end type

  type, bind(c) :: c_dimensions
    type(c_ptr) :: array = c_null_ptr, names(MAX_AXES) = c_null_ptr
  end type

  type, bind(c) :: c_attribute
    type(c_ptr) :: array = c_null_ptr, name = c_null_ptr
    ! C leaves a gap here, which -fpack-derived would close.
    integer(c_int) :: type = 0, padding = 0
    type(c_ptr) :: value = c_null_ptr
    integer(c_size_t) :: count = 0
  end type

  type, bind(c) :: c_metadata
    type(c_ptr) :: dimensions = c_null_ptr
    integer(c_size_t) :: dimension_count = 0
    type(c_ptr) :: attributes = c_null_ptr
    integer(c_size_t) :: attribute_count = 0
  end type

  ! Where the cells of a variable lie. crates/sheaf/src/cells.rs describes the components.
  type, bind(c) :: cells
    integer(c_intptr_t) :: first = 0
    integer(c_size_t) :: width = 0
    integer(c_int64_t) :: truth = 0
    integer(c_size_t) :: axes = 0, extents(MAX_RANK) = 0
    integer(c_intptr_t) :: strides(MAX_RANK) = 0
  end type

  ! What a c_metadata points at.
  type :: metadata_lists
    type(c_dimensions), allocatable :: dimensions(:)
    type(c_attribute), allocatable :: attributes(:)
  end type

  ! Under -fno-automatic, gfortran does not initialize such a text that is a variable by itself.
  type :: held_text
    character(kind=c_char, len=:), allocatable :: text
  end type

  ! A variable, as `sheaf_lend` or `add` is given it. No program can declare one, so none outlasts its
  ! statement. It has no allocatable component, which gfortran would leak in an array constructor.
  type :: loan
    ! In Fortran's order. The length of a text is its first axis.
    type(sheaf_array) :: array
    ! The bytes of a cell in memory, and of all.
    integer(c_size_t) :: width = 0, bytes = 0
    ! With a map, how many cells it has in memory. `array` does not show that.
    integer(c_size_t) :: mapped_cells = 0
    logical :: has_dimensions = .false.
    character(len=NAME_ROOM) :: name
    ! The library keeps these texts, so that a long list of loans fits on a stack.
    type(c_ptr) :: dimensions(MAX_AXES) = c_null_ptr
    ! What `find` has learnt of its last extent.
    logical :: has_no_extent = .false., may_be_longer = .false.
    character(len=80) :: refusal = "is not allocated"
  end type

  ! How a variable has come into a layout.
  integer, parameter :: ADDED_ONCE = 1, COPIED = 2, LENT_TO_CALL = 3

  type :: variable
    ! These three are as in its loan.
    type(sheaf_array) :: array
    integer(c_size_t) :: width = 0, mapped_cells = 0
    integer :: origin = ADDED_ONCE
    ! The next variable in its bucket, or 0.
    integer :: next = 0
    ! Its cells without the halo, if the call has a copy of them, and the number of that call.
    type(c_ptr) :: copy = c_null_ptr
    integer(c_int64_t) :: call_number = 0
    logical :: is_in_c_order = .false., has_served = .false., may_be_longer = .false.
    character(kind=c_char, len=:), allocatable :: name, refusal
    logical :: has_dimensions = .false.
    type(c_ptr) :: dimensions(MAX_AXES) = c_null_ptr
  end type

  ! `array` is empty for an attribute of the checkpoint.
  type :: attribute
    character(kind=c_char, len=:), allocatable :: array, name
    integer :: type = 0, count = 0
    integer(c_int8_t), allocatable :: bytes(:)
    ! In place of the bytes of a value that is on a GPU, which the library then refuses.
    type(c_ptr) :: on_gpu = c_null_ptr
  end type

  ! The variables of a checkpoint, and this rank's block of each.
  type, public :: sheaf_layout
    ! A variable that is added while this is set is stored in C order, with its axes reversed.
    logical :: c_order = .false.
    ! Only the first `length` are in use.
    type(variable), allocatable, private :: variables(:)
    integer, private :: length = 0
    ! A hash table, by name and start. Each bucket has the first of a chain of variables, or 0.
    integer, allocatable, private :: buckets(:)
    ! Only the first `attribute_count` are in use.
    type(attribute), allocatable, private :: attributes(:)
    integer, private :: attribute_count = 0
    ! The array_call whose `add_fields` has been given this layout. A copy that the model keeps is at
    ! another address than `home`, and belongs to no call.
    type(c_ptr), private :: current_call = c_null_ptr
    integer(c_intptr_t), private :: home = 0
  contains
    procedure, private :: add_int8, add_int16, add_int32, add_int64, add_float32, add_float64
    procedure, private :: add_complex64, add_complex128, add_logical, add_bool, add_text
    ! call layout%add(name, data [, shape, start] [, halo] [, halo_after] [, dimensions])
    !
    ! `data` is a block, whose first cell inside the halo has the index `start`, counted from 1, in
    ! an array of `shape`. Without those two it is a whole array or a scalar, the same on all ranks.
    ! `halo` cells are skipped at both ends of each axis, unless `halo_after` gives the far end's.
    ! `dimensions` has a name for each axis.
    !
    ! call layout%add(name, data, shape, map=map [, axis] [, dimensions])
    !
    ! The map's ids count along `data`'s `axis`, which stands for one or more axes of `shape`.
    !
    ! Only the `add_fields` of a call may add a variable that is on the heap or the stack.
    generic :: add => add_int8, add_int16, add_int32, add_int64, add_float32, add_float64, &
      add_complex64, add_complex128, add_logical, add_bool, add_text
    procedure, private :: set_text, set_int32, set_int64, set_float32, set_float64
    ! call layout%set_attribute(name, value [, array])
    !
    ! Sets an attribute of the checkpoint, or of one array, for the saves that follow. `value` is a
    ! text, a number or a list of numbers, and is copied. Ranks that set one must agree.
    generic :: set_attribute => set_text, set_int32, set_int64, set_float32, set_float64
  end type

  ! call sheaf_get_attribute(job, name, value, status [, array])
  !
  ! An attribute of the checkpoint that the last sheaf_load read. `value` is an allocatable text, or a
  ! number of 64 bits, or a list that is long enough for all the attribute's numbers.
  interface sheaf_get_attribute
    module procedure get_text, get_int64, get_float64
  end interface

  ! call sheaf_save(..., lent=[sheaf_lend(name, data, ...), ...])
  !
  ! Names a variable for one save, begin or load, with the arguments of `add`, and does not copy it.
  interface sheaf_lend
    module procedure lend_int8, lend_int16, lend_int32, lend_int64, lend_float32, lend_float64
    module procedure lend_complex64, lend_complex128, lend_logical, lend_bool, lend_text
  end interface

  ! call sheaf_map_new(map, ids, status [, owned])
  !
  ! Ids count from 1, and a lower one marks padding. This is not collective.
  interface sheaf_map_new
    module procedure map_of_int32, map_of_int64
  end interface

  abstract interface
    ! The `add_fields` of a save or a load. It adds to a copy of the layout, which lasts for that call.
    subroutine adding(layout)
      import
      type(sheaf_layout), intent(inout) :: layout
    end subroutine

    integer(c_int) function of_job(job) bind(c)
      import
      type(c_ptr), value :: job
    end function

    integer(c_int) function on_checkpoint(job, file, checkpoint) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: checkpoint
    end function

    integer(c_int) function loading(job, file, checkpoint, arrays, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: checkpoint
      type(sheaf_array) :: arrays(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function reading(job, file, checkpoint, pieces, count, buffer) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: checkpoint
      type(sheaf_piece), intent(in) :: pieces(*)
      integer(c_size_t), value :: count
      type(c_ptr), value :: buffer
    end function
  end interface

  ! What a run of `add_fields` does with each variable.
  integer, parameter :: TAKING = 1, MEASURING = 2, GIVING = 3, CHECKING = 4

  ! One save or load of arrays.
  type :: array_call
    type(c_ptr) :: job = c_null_ptr
    integer(c_int64_t) :: number = 0
    procedure(adding), pointer, nopass :: add_fields => null()
    integer :: run = TAKING
    ! The adds of the current run so far.
    integer :: adds = 0
    ! For each add of the first run, its variable in `layout`.
    integer, allocatable :: added(:)
    type(sheaf_layout) :: layout
    ! These point into `layout`.
    type(sheaf_array), allocatable :: arrays(:)
    type(metadata_lists) :: lists
    type(c_metadata) :: metadata
    ! Why a load's copies could not be handed over.
    character(kind=c_char, len=:), allocatable :: failure
  end type

  integer(c_int64_t), save :: calls_so_far = 0

  procedure(of_job), bind(c, name="sheaf_leave") :: c_leave
  procedure(of_job), bind(c, name="sheaf_rank") :: c_rank
  procedure(of_job), bind(c, name="sheaf_size") :: c_size
  procedure(of_job), bind(c, name="sheaf_test") :: c_test
  procedure(of_job), bind(c, name="sheaf_wait") :: c_wait
  procedure(loading), bind(c, name="sheaf_load") :: c_load
  procedure(loading), bind(c, name="sheaf_resume") :: c_resume
  procedure(reading), bind(c, name="sheaf_read_all") :: c_read_all
  procedure(reading), bind(c, name="sheaf_resume_pieces") :: c_resume_pieces
  procedure(on_checkpoint), bind(c, name="sheaf_go_back") :: c_go_back
  procedure(on_checkpoint), bind(c, name="sheaf_pin") :: c_pin
  procedure(on_checkpoint), bind(c, name="sheaf_unpin") :: c_unpin

  interface
    integer(c_int) function c_join(job) bind(c, name="sheaf_join")
      import
      type(c_ptr), intent(out) :: job
    end function

    integer(c_int) function c_join_as(name, rank, size, job) bind(c, name="sheaf_join_as")
      import
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: rank, size
      type(c_ptr), intent(out) :: job
    end function

    integer(c_int) function c_save(job, file, checkpoint, arrays, count, metadata) &
        bind(c, name="sheaf_save_with")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: checkpoint
      type(sheaf_array) :: arrays(*)
      integer(c_size_t), value :: count
      type(c_metadata) :: metadata
    end function

    integer(c_int) function c_begin_save(job, file, checkpoint, arrays, count, metadata, mode) &
        bind(c, name="sheaf_begin_save_with")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: checkpoint
      type(sheaf_array) :: arrays(*)
      integer(c_size_t), value :: count
      type(c_metadata) :: metadata
      integer(c_int), value :: mode
    end function

    integer(c_int) function c_get_attribute(job, array, name, type, value, count) &
        bind(c, name="sheaf_get_attribute")
      import
      type(c_ptr), value :: job, array, value
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: type
      integer(c_size_t), intent(inout) :: count
    end function

    integer(c_int) function c_get_dimension(job, array, axis, name, count) &
        bind(c, name="sheaf_get_dimension")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: array(*)
      integer(c_int), value :: axis
      character(kind=c_char), intent(inout) :: name(*)
      integer(c_size_t), intent(inout) :: count
    end function

    integer(c_int) function c_write_all(job, file, checkpoint, file_size, pieces, count, buffer) &
        bind(c, name="sheaf_write_all")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: checkpoint, file_size
      type(sheaf_piece), intent(in) :: pieces(*)
      integer(c_size_t), value :: count
      type(c_ptr), value :: buffer
    end function

    integer(c_int) function c_checkpoints(job, file, numbers, count) bind(c, name="sheaf_checkpoints")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: numbers(*)
      integer(c_size_t), intent(inout) :: count
    end function

    integer(c_int) function c_find(job, file, checkpoint, arrays) bind(c, name="sheaf_find")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: checkpoint
      integer(c_size_t), intent(inout) :: arrays
    end function

    integer(c_int) function c_inquire(job, index, array) bind(c, name="sheaf_inquire")
      import
      type(c_ptr), value :: job
      integer(c_size_t), value :: index
      type(sheaf_array), intent(inout) :: array
    end function

    integer(c_int) function c_map_new(ids, count, owned, map) bind(c, name="sheaf_map_new")
      import
      integer(c_int64_t), intent(in) :: ids(*)
      integer(c_size_t), value :: count, owned
      integer(c_int64_t), intent(out) :: map
    end function

    subroutine c_map_free(map) bind(c, name="sheaf_map_free")
      import
      integer(c_int64_t), value :: map
    end subroutine

    integer(c_int) function c_should_stop(job, flag, answer) bind(c, name="sheaf_should_stop")
      import
      type(c_ptr), value :: job
      integer(c_int), value :: flag
      integer(c_int), intent(inout) :: answer
    end function

    type(c_ptr) function c_version() bind(c, name="sheaf_version")
      import
    end function

    type(c_ptr) function c_last_error() bind(c, name="sheaf_last_error")
      import
    end function

    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function

    integer(c_int) function getpagesize() bind(c)
      import
    end function

    integer(c_int) function msync(page, bytes, flags) bind(c)
      import
      integer(c_intptr_t), value :: page
      integer(c_size_t), value :: bytes
      integer(c_int), value :: flags
    end function

    subroutine copy_descriptor(words, data, bytes) bind(c, name="memcpy")
      import
      integer(c_int64_t), intent(out) :: words(*)
      type(*), intent(in) :: data(..)
      integer(c_size_t), value :: bytes
    end subroutine

    ! From the compiler's own ISO_Fortran_binding.h. Only it knows how its descriptors are laid out.
    type(c_ptr) function cfi_address(descriptor, subscripts) bind(c, name="CFI_address")
      import
      type(c_ptr), value :: descriptor, subscripts
    end function
  end interface

  ! crates/sheaf/src/ffi/fortran.rs describes these.
  interface
    integer(c_int) function c_locate(data, address_of, found) bind(c, name="sheaf_fortran_locate")
      import
      type(*), intent(in), target :: data(..)
      type(c_funptr), value :: address_of
      type(cells), intent(inout) :: found
    end function

    integer(c_int) function c_is_static(place) bind(c, name="sheaf_fortran_is_static")
      import
      type(c_ptr), value :: place
    end function

    integer(c_int) function c_reach(found) bind(c, name="sheaf_fortran_reach")
      import
      type(cells), intent(in) :: found
    end function

    integer(c_int) function c_refuse(job, why) bind(c, name="sheaf_fortran_refuse")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: why(*)
    end function

    subroutine c_pack(from, packed, bytes) bind(c, name="sheaf_fortran_pack")
      import
      type(cells) :: from
      type(c_ptr), value :: packed
      integer(c_size_t), value :: bytes
    end subroutine

    integer(c_int) function c_unpack(to, packed, bytes) bind(c, name="sheaf_fortran_unpack")
      import
      type(cells) :: to
      type(c_ptr), value :: packed
      integer(c_size_t), value :: bytes
    end function

    integer(c_int) function c_unpack_mapped(to, block, copy) bind(c, name="sheaf_fortran_unpack_mapped")
      import
      type(cells) :: to
      type(sheaf_array) :: block
      type(c_ptr), value :: copy
    end function

    integer(c_int) function c_stored_axis(job, array, axis) bind(c, name="sheaf_fortran_stored_axis")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: array(*)
      integer(c_int), value :: axis
    end function

    type(c_ptr) function c_keep_name(name) bind(c, name="sheaf_fortran_keep_name")
      import
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_find_sharing(all, needs_own, count, pair) &
        bind(c, name="sheaf_fortran_find_sharing")
      import
      type(cells), intent(in) :: all(*)
      integer(c_int), intent(in) :: needs_own(*)
      integer(c_size_t), value :: count
      integer(c_size_t), intent(inout) :: pair(2)
    end function

    subroutine c_begin_call(job) bind(c, name="sheaf_fortran_begin_call")
      import
      type(c_ptr), value :: job
    end subroutine

    type(c_ptr) function c_reserve(job, bytes) bind(c, name="sheaf_fortran_reserve")
      import
      type(c_ptr), value :: job
      integer(c_size_t), value :: bytes
    end function

    subroutine c_deliver_by(job, deliver, context) bind(c, name="sheaf_fortran_deliver_by")
      import
      type(c_ptr), value :: job, context
      type(c_funptr), value :: deliver
    end subroutine

    subroutine c_end_call(job, has_begun) bind(c, name="sheaf_fortran_end_call")
      import
      type(c_ptr), value :: job
      integer(c_int), value :: has_begun
    end subroutine

    subroutine c_keep_failure(job, status, why) bind(c, name="sheaf_fortran_keep_failure")
      import
      type(c_ptr), value :: job, why
      integer(c_int), value :: status
    end subroutine

    integer(c_int) function c_fail(status, why) bind(c, name="sheaf_fortran_fail")
      import
      integer(c_int), value :: status
      character(kind=c_char), intent(in) :: why(*)
    end function
  end interface

contains

  subroutine sheaf_join(job, status)
    type(sheaf_job), intent(out) :: job
    integer, intent(out) :: status
    status = c_join(job%handle)
  end subroutine

  ! Joins as rank `rank`, counted from 0, of the `size` processes that give this name.
  subroutine sheaf_join_as(job, name, rank, size, status)
    type(sheaf_job), intent(out) :: job
    character(len=*), intent(in) :: name
    integer, intent(in) :: rank, size
    integer, intent(out) :: status
    status = c_join_as(c_text(name), int(rank, c_int), int(size, c_int), job%handle)
  end subroutine

  ! Its status is that of a save in the background which has failed, if nobody has been told.
  subroutine sheaf_leave(job, status)
    type(sheaf_job), intent(inout) :: job
    integer, intent(out) :: status
    status = c_leave(job%handle)
    job%handle = c_null_ptr
  end subroutine

  integer function sheaf_rank(job)
    type(sheaf_job), intent(in) :: job
    sheaf_rank = c_rank(job%handle)
  end function

  integer function sheaf_size(job)
    type(sheaf_job), intent(in) :: job
    sheaf_size = c_size(job%handle)
  end function

  ! What exactly went wrong in the last call.
  recursive function sheaf_last_error()
    ! Under -fno-automatic, gfortran loses the length of a RESULT that has a name of its own.
    character(len=:), allocatable :: sheaf_last_error
    call put_from_c(sheaf_last_error, c_last_error())
  end function

  ! The library's release, commit and digest of its sources.
  recursive function sheaf_version()
    character(len=:), allocatable :: sheaf_version
    call put_from_c(sheaf_version, c_version())
  end function

  ! `answer` is true on all ranks if any rank's `flag` is, if the job's time is nearly up, or after an error.
  recursive subroutine sheaf_should_stop(job, answer, status, flag)
    type(sheaf_job), intent(in) :: job
    logical, intent(out) :: answer
    integer, intent(out) :: status
    logical, intent(in), optional :: flag
    integer(c_int) :: own, of_all
    own = 0
    if (present(flag)) own = merge(1_c_int, 0_c_int, flag)
    of_all = 1
    status = c_should_stop(job%handle, own, of_all)
    answer = of_all /= 0
  end subroutine

  ! In every call, `checkpoint` is an integer of 32 or 64 bits.
  recursive subroutine sheaf_save(job, file, checkpoint, layout, status, add_fields, lent)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in), target :: checkpoint
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    type(array_call), target :: this
    call prepare(this, job, layout, TAKING, add_fields, lent)
    call list(this)
    status = c_save(job%handle, c_text(file), number_in(checkpoint), this%arrays, &
      size(this%arrays, kind=c_size_t), this%metadata)
    call c_end_call(job%handle, has_begun=0_c_int)
  end subroutine

  ! The variables may change as soon as this returns. But if `snapshot` is false, those that were added
  ! once must stay as they are until the save has ended. Its outcome comes from sheaf_wait.
  !
  ! `status` is the failure of an earlier save for which nobody has waited. This save has begun all the
  ! same. Without `status`, that failure is kept for the next begin or for sheaf_leave.
  recursive subroutine sheaf_begin_save(job, file, checkpoint, layout, snapshot, add_fields, lent, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in), target :: checkpoint
    type(sheaf_layout), target :: layout
    logical, intent(in), optional :: snapshot
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    integer, intent(out), optional :: status
    integer(c_int), parameter :: WITHOUT_SNAPSHOT = 0, WITH_SNAPSHOT = 1
    type(array_call), target :: this
    integer(c_int) :: mode, earlier
    integer :: at
    mode = WITH_SNAPSHOT
    if (present(snapshot)) mode = merge(WITH_SNAPSHOT, WITHOUT_SNAPSHOT, snapshot)

    call prepare(this, job, layout, TAKING, add_fields, lent)
    do at = 1, this%layout%length
      if (mode == WITH_SNAPSHOT .or. this%layout%variables(at)%origin /= LENT_TO_CALL) cycle
      call refuse(this%layout%variables(at), "is lent only until the begin returns, so that needs a snapshot")
    end do
    call list(this)
    earlier = c_begin_save(job%handle, c_text(file), number_in(checkpoint), this%arrays, &
      size(this%arrays, kind=c_size_t), this%metadata, mode)
    call c_end_call(job%handle, has_begun=1_c_int)

    if (present(status)) then
      status = earlier
    else if (earlier /= SHEAF_OK) then
      call c_keep_failure(job%handle, earlier, c_last_error())
    end if
  end subroutine

  ! Whether sheaf_wait would return at once.
  logical function sheaf_test(job)
    type(sheaf_job), intent(in) :: job
    sheaf_test = c_test(job%handle) /= 0
  end function

  subroutine sheaf_wait(job, status)
    type(sheaf_job), intent(in) :: job
    integer, intent(out) :: status
    status = c_wait(job%handle)
  end subroutine

  ! If `checkpoint` is 0, loads the newest and stores its number.
  recursive subroutine sheaf_load(job, file, checkpoint, layout, status, add_fields, lent)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout), target :: checkpoint
    ! With intent(in), a compiler might assume that the layout's variables do not change.
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    integer(c_int64_t) :: number
    number = number_in(checkpoint)
    call load_by(c_load, job, file, number, layout, status, add_fields, lent)
    call store_number(checkpoint, number, status)
  end subroutine

  ! Loads the newest checkpoint that is whole, and stores its number. That is 0 if the file has none.
  recursive subroutine sheaf_resume(job, file, checkpoint, layout, status, add_fields, lent)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout), target :: checkpoint
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    integer(c_int64_t) :: number
    number = 0
    call load_by(c_resume, job, file, number, layout, status, add_fields, lent)
    call store_number(checkpoint, number, status)
  end subroutine

  recursive subroutine load_by(load, job, file, number, layout, status, add_fields, lent)
    procedure(loading) :: load
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(inout) :: number
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    type(array_call), target :: this
    call prepare(this, job, layout, MEASURING, add_fields, lent)
    call list(this)
    status = load(job%handle, c_text(file), number, this%arrays, size(this%arrays, kind=c_size_t))
    call c_end_call(job%handle, has_begun=0_c_int)
  end subroutine

  recursive subroutine sheaf_write_all(job, file, checkpoint, file_size, pieces, buffer, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in) :: checkpoint
    integer(c_int64_t), intent(in) :: file_size
    type(sheaf_piece), intent(in) :: pieces(:)
    ! If it had an assumed size, gfortran would overlook the gaps in a pointer to a component.
    type(*), intent(in), target :: buffer(..)
    integer, intent(out) :: status
    type(cells) :: found
    integer(c_int8_t), allocatable, target :: packed(:)
    type(c_ptr) :: bytes
    call find_buffer(job, buffer, pieces, found, packed, bytes, status)
    if (status /= SHEAF_OK) return
    if (allocated(packed)) call c_pack(found, bytes, size(packed, kind=c_size_t))
    status = c_write_all(job%handle, c_text(file), number_in(checkpoint), file_size, pieces, &
      size(pieces, kind=c_size_t), bytes)
  end subroutine

  recursive subroutine sheaf_read_all(job, file, checkpoint, pieces, buffer, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout) :: checkpoint
    type(sheaf_piece), intent(in) :: pieces(:)
    type(*), intent(inout), target :: buffer(..)
    integer, intent(out) :: status
    call read_by(c_read_all, job, file, checkpoint, pieces, buffer, status)
  end subroutine

  recursive subroutine sheaf_resume_pieces(job, file, checkpoint, pieces, buffer, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout) :: checkpoint
    type(sheaf_piece), intent(in) :: pieces(:)
    type(*), intent(inout), target :: buffer(..)
    integer, intent(out) :: status
    call read_by(c_resume_pieces, job, file, checkpoint, pieces, buffer, status)
  end subroutine

  recursive subroutine read_by(read, job, file, checkpoint, pieces, buffer, status)
    procedure(reading) :: read
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout) :: checkpoint
    type(sheaf_piece), intent(in) :: pieces(:)
    type(*), intent(inout), target :: buffer(..)
    integer, intent(out) :: status
    type(cells) :: found
    integer(c_int8_t), allocatable, target :: packed(:)
    type(c_ptr) :: bytes
    integer(c_int64_t) :: number
    number = number_in(checkpoint)
    call find_buffer(job, buffer, pieces, found, packed, bytes, status)
    if (status /= SHEAF_OK) return
    status = read(job%handle, c_text(file), number, pieces, size(pieces, kind=c_size_t), bytes)
    ! A resume that finds no checkpoint succeeds, and has read nothing.
    if (allocated(packed) .and. status == SHEAF_OK .and. number /= 0) then
      call unpack_to(found, bytes, size(packed, kind=c_size_t))
    end if
    call store_number(checkpoint, number, status)
  end subroutine

  ! Gives the address of the pieces' `bytes`: that of `buffer`, or of `packed` if `buffer` has gaps.
  ! Any `status` but SHEAF_OK is that of the call, which has then failed on all ranks.
  recursive subroutine find_buffer(job, buffer, pieces, found, packed, bytes, status)
    type(sheaf_job), intent(in) :: job
    type(*), target :: buffer(..)
    type(sheaf_piece), intent(in) :: pieces(:)
    type(cells), intent(out) :: found
    integer(c_int8_t), allocatable, intent(out), target :: packed(:)
    type(c_ptr), intent(out) :: bytes
    integer, intent(out) :: status
    logical :: has_no_gaps
    ! CFI_type_other, as the 16 bits that gfortran has for a type.
    integer, parameter :: NO_TYPE = 65535
    character(len=120) :: why
    integer :: failure
    status = SHEAF_OK
    call locate(buffer, found, has_no_gaps)
    bytes = transfer(found%first, bytes)
    ! A scalar may stand for the array that begins with it, and an assumed size is unknown.
    if (rank(buffer) > 0) then
      if (size(buffer, rank(buffer), c_size_t) /= -1 .and. sum(pieces%length) > packed_bytes(found)) then
        write (why, "(a, i0, a, i0)") "its pieces have ", sum(pieces%length), " bytes, but its buffer has ", &
          packed_bytes(found)
        status = c_refuse(job%handle, c_text(why))
        return
      end if
    end if
    if (has_no_gaps) return
    ! gfortran gives the cells of a class(*) a width of 8 bytes and no type, whatever they are.
    if (shiftr(type_word(buffer), 48) == NO_TYPE .or. &
        any(found%extents > 1 .and. abs(found%strides) < found%width)) then
      status = c_refuse(job%handle, c_text("its buffer is polymorphic; pass it on within a select type"))
      return
    end if
    if (c_reach(found) == 0) then
      status = c_refuse(job%handle, c_text("its buffer is on a GPU; copy it to the host first"))
      return
    end if
    ! Without a buffer the call fails on all ranks.
    bytes = c_null_ptr
    if (sum(pieces%length) <= 0 .or. sum(pieces%length) > packed_bytes(found)) return
    allocate(packed(sum(pieces%length)), stat=failure)
    if (failure == 0) bytes = c_loc(packed)
  end subroutine

  ! What is no integer gives a number that every call refuses.
  integer(c_int64_t) function number_in(checkpoint)
    class(*), intent(in) :: checkpoint
    number_in = -1
    select type (checkpoint)
    type is (integer(c_int32_t))
      number_in = checkpoint
    type is (integer(c_int64_t))
      number_in = checkpoint
    end select
  end function

  ! Stores the `number` that a call has found, if its `status` says that it has succeeded.
  recursive subroutine store_number(checkpoint, number, status)
    class(*), intent(inout) :: checkpoint
    integer(c_int64_t), intent(in) :: number
    integer, intent(inout) :: status
    if (status /= SHEAF_OK) return
    select type (checkpoint)
    type is (integer(c_int32_t))
      if (number <= huge(checkpoint)) then
        checkpoint = int(number, c_int32_t)
      else
        status = c_fail(int(SHEAF_INVALID, c_int), c_text("the checkpoint's number needs an integer(int64)"))
      end if
    type is (integer(c_int64_t))
      checkpoint = number
    class default
      status = c_fail(int(SHEAF_INVALID, c_int), c_text("a checkpoint's number is an integer of 32 or 64 bits"))
    end select
  end subroutine

  ! A file's checkpoints.

  ! The numbers that the file keeps, the oldest first.
  recursive subroutine sheaf_checkpoints(job, file, numbers, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), allocatable, intent(out) :: numbers(:)
    integer, intent(out) :: status
    ! With this much room, one collective call nearly always does, as on a rank in another language.
    integer(c_size_t), parameter :: FIRST_ROOM = 65536
    integer(c_int64_t), allocatable :: room(:)
    integer(c_size_t) :: count
    count = FIRST_ROOM
    do
      allocate(room(count))
      status = c_checkpoints(job%handle, c_text(file), room, count)
      if (count <= size(room, kind=c_size_t)) exit
      deallocate(room)
    end do
    if (status /= SHEAF_OK) count = 0
    allocate(numbers(count))
    numbers(:) = room(:count)
  end subroutine

  ! Finds a checkpoint, or the newest if `checkpoint` is 0, and says how many `arrays` it has.
  recursive subroutine sheaf_find(job, file, checkpoint, status, arrays)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(inout) :: checkpoint
    integer, intent(out) :: status
    integer, intent(out), optional :: arrays
    integer(c_int64_t) :: number
    integer(c_size_t) :: count
    number = number_in(checkpoint)
    count = 0
    status = c_find(job%handle, c_text(file), number, count)
    if (present(arrays)) arrays = int(count)
    call store_number(checkpoint, number, status)
  end subroutine

  ! Describes an array, counted from 1, of the checkpoint that the last sheaf_find has found.
  !
  ! `shape` and `c_order` are what a load must give. `length` is that of its texts, if it has any, or 0.
  recursive subroutine sheaf_inquire(job, index, name, status, type, shape, length, c_order)
    type(sheaf_job), intent(in) :: job
    integer, intent(in) :: index
    character(len=:), allocatable, intent(out) :: name
    integer, intent(out) :: status
    integer, intent(out), optional :: type, length
    integer(c_int64_t), allocatable, intent(out), optional :: shape(:)
    logical, intent(out), optional :: c_order
    type(sheaf_array) :: array
    integer :: first
    status = c_inquire(job%handle, int(index, c_size_t) - 1, array)
    call put(name, "")
    if (status == SHEAF_OK) call put_from_c(name, array%name)
    if (array%order == ORDER_C) call reverse(array)
    first = merge(2, 1, array%type == SHEAF_CHAR .and. array%axes > 0)
    if (present(type)) type = array%type
    if (present(length)) length = merge(int(array%shape(1)), 0, first == 2)
    if (present(c_order)) c_order = array%order == ORDER_C .and. array%axes > first
    if (present(shape)) then
      allocate(shape(array%axes - first + 1))
      shape(:) = array%shape(first:array%axes)
    end if
  end subroutine

  subroutine sheaf_go_back(job, file, checkpoint, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in) :: checkpoint
    integer, intent(out) :: status
    status = c_go_back(job%handle, c_text(file), number_in(checkpoint))
  end subroutine

  subroutine sheaf_pin(job, file, checkpoint, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in) :: checkpoint
    integer, intent(out) :: status
    status = c_pin(job%handle, c_text(file), number_in(checkpoint))
  end subroutine

  subroutine sheaf_unpin(job, file, checkpoint, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    class(*), intent(in) :: checkpoint
    integer, intent(out) :: status
    status = c_unpin(job%handle, c_text(file), number_in(checkpoint))
  end subroutine

  ! Maps.

  recursive subroutine map_of_int32(map, ids, status, owned)
    type(sheaf_map), intent(out) :: map
    integer(c_int32_t), intent(in) :: ids(:)
    integer, intent(out) :: status
    integer, intent(in), optional :: owned
    integer(c_int64_t), allocatable :: from_zero(:)
    allocate(from_zero(size(ids, kind=c_size_t)), stat=status)
    if (status == 0) from_zero(:) = max(ids, 0_c_int32_t) - 1
    call make_map(map, from_zero, status, owned)
  end subroutine

  recursive subroutine map_of_int64(map, ids, status, owned)
    type(sheaf_map), intent(out) :: map
    integer(c_int64_t), intent(in) :: ids(:)
    integer, intent(out) :: status
    integer, intent(in), optional :: owned
    integer(c_int64_t), allocatable :: from_zero(:)
    allocate(from_zero(size(ids, kind=c_size_t)), stat=status)
    if (status == 0) from_zero(:) = max(ids, 0_c_int64_t) - 1
    call make_map(map, from_zero, status, owned)
  end subroutine

  recursive subroutine make_map(map, ids, status, owned)
    type(sheaf_map), intent(inout) :: map
    integer(c_int64_t), allocatable, intent(in) :: ids(:)
    integer, intent(out) :: status
    integer, intent(in), optional :: owned
    integer(c_size_t) :: saved
    if (.not. allocated(ids)) then
      status = c_fail(int(SHEAF_NO_MEMORY, c_int), c_text("there is no memory for the ids of a map"))
      return
    end if
    map%length = size(ids, kind=c_int64_t)
    saved = map%length
    if (present(owned)) saved = owned
    status = c_map_new(ids, map%length, saved, map%handle)
  end subroutine

  subroutine sheaf_map_free(map)
    type(sheaf_map), intent(inout) :: map
    call c_map_free(map%handle)
    map%handle = 0
  end subroutine

  ! Attributes and the names of axes.

  ! The name of an array's axis, counted from 1, in the checkpoint that the last sheaf_load read.
  ! The length of a text is no axis here.
  recursive subroutine sheaf_get_dimension(job, array, axis, name, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: array
    integer, intent(in) :: axis
    character(len=:), allocatable, intent(out) :: name
    integer, intent(out) :: status
    character(kind=c_char, len=256) :: found
    integer(c_size_t) :: count
    count = len(found)
    status = c_get_dimension(job%handle, c_text(array), &
      c_stored_axis(job%handle, c_text(array), int(axis - 1, c_int)), found, count)
    call put(name, "")
    if (status == SHEAF_OK) call put(name, found(:count - 1))
  end subroutine

  recursive subroutine get(job, name, type, value, count, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    integer, intent(in) :: type
    type(c_ptr), value :: value
    integer(c_size_t), intent(inout) :: count
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    type(held_text), target :: owner
    type(c_ptr) :: whose
    whose = c_null_ptr
    if (present(array)) then
      call put(owner%text, c_text(array))
      whose = c_loc(owner%text)
    end if
    status = c_get_attribute(job%handle, whose, c_text(name), int(type, c_int), value, count)
  end subroutine

  recursive subroutine get_text(job, name, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    character(len=:), allocatable, intent(out) :: value
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    type(held_text), target :: found
    type(c_ptr) :: place
    integer(c_size_t) :: count
    count = 0
    call put(value, "")
    call get(job, name, UTF8, c_null_ptr, count, status, array)
    if (status /= SHEAF_OK) return
    allocate(character(kind=c_char, len=count) :: found%text)
    ! As an argument, c_loc of a text makes gfortran pass that text's length for the one of `array`.
    place = c_loc(found%text)
    call get(job, name, UTF8, place, count, status, array)
    call put(value, found%text(:count - 1))
  end subroutine

  recursive subroutine get_numbers(job, name, type, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    integer, intent(in) :: type
    type(*), intent(inout), target :: value(..)
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    integer(c_int64_t), allocatable, target :: numbers(:)
    type(cells) :: found
    integer(c_size_t) :: count
    call locate(value, found)
    count = product(found%extents(:found%axes))
    allocate(numbers(count + 1))
    call get(job, name, type, c_loc(numbers), count, status, array)
    if (status == SHEAF_OK) call unpack_to(found, c_loc(numbers), count * found%width)
  end subroutine

  subroutine get_int64(job, name, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(inout), target :: value(..)
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    call get_numbers(job, name, SHEAF_INT64, value, status, array)
  end subroutine

  subroutine get_float64(job, name, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    real(c_double), intent(inout), target :: value(..)
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    call get_numbers(job, name, SHEAF_FLOAT64, value, status, array)
  end subroutine

  recursive subroutine set(layout, name, type, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer, intent(in) :: type
    type(*), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    type(attribute), target :: new
    type(attribute), allocatable :: longer(:)
    type(cells) :: found
    integer :: at

    call put(new%name, c_text(name))
    call put(new%array, "")
    if (present(array)) call put(new%array, c_text(array))
    new%type = type
    call locate(value, found)
    new%count = int(product(found%extents(:found%axes)))
    if (c_reach(found) == 0) then
      new%on_gpu = transfer(found%first, new%on_gpu)
    else if (new%count > 0) then
      allocate(new%bytes(packed_bytes(found)))
      call c_pack(found, c_loc(new%bytes), packed_bytes(found))
    end if

    if (.not. allocated(layout%attributes)) allocate(layout%attributes(0))
    do at = 1, layout%attribute_count
      if (layout%attributes(at)%name == new%name .and. layout%attributes(at)%array == new%array) exit
    end do
    layout%attribute_count = max(layout%attribute_count, at)
    if (at > size(layout%attributes)) then
      allocate(longer(2 * at))
      longer(:at - 1) = layout%attributes
      call move_alloc(longer, layout%attributes)
    end if
    layout%attributes(at) = new
  end subroutine

  subroutine set_text(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name, value
    character(len=*), intent(in), optional :: array
    call set(layout, name, UTF8, transfer(c_text(value), [0_c_int8_t]), array)
  end subroutine

  subroutine set_int32(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int32_t), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, SHEAF_INT32, value, array)
  end subroutine

  subroutine set_int64(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, SHEAF_INT64, value, array)
  end subroutine

  subroutine set_float32(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_float), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, SHEAF_FLOAT32, value, array)
  end subroutine

  subroutine set_float64(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_double), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, SHEAF_FLOAT64, value, array)
  end subroutine

  ! The steps of a save or a load of arrays.

  ! Makes the layout of the call. `run` is TAKING for a save, and MEASURING for a load.
  recursive subroutine prepare(this, job, layout, run, add_fields, lent)
    type(array_call), intent(inout), target :: this
    type(sheaf_job), intent(in) :: job
    type(sheaf_layout), intent(inout) :: layout
    integer, intent(in) :: run
    procedure(adding), optional :: add_fields
    type(loan), intent(in), optional :: lent(:)
    type(variable), pointer :: listed
    integer :: at, entered, freed
    ! This comes before anything is allocated, which might take the freed memory.
    freed = 0
    if (present(lent)) freed = first_freed(lent)
    calls_so_far = calls_so_far + 1
    this%number = calls_so_far
    this%job = job%handle
    if (present(add_fields)) this%add_fields => add_fields
    if (layout%length > 0) layout%variables(:layout%length)%has_served = .true.
    this%layout = layout
    allocate(this%added(0))

    call c_begin_call(job%handle)
    call run_add_fields(this, this%layout, run)
    call resize(this%added, this%adds)
    if (present(lent)) then
      call make_room(this%layout, size(lent))
      do at = 1, size(lent)
        call enter(this%layout, lent(at), LENT_TO_CALL, layout%c_order, entered)
        if (at == freed) call refuse(this%layout%variables(entered), "has been freed, as a function's " // &
          "result is; assign it to a variable first")
      end do
    end if

    do at = 1, this%layout%length
      listed => this%layout%variables(at)
      if (listed%origin == COPIED .and. listed%call_number /= this%number) then
        call refuse(listed, "was added by the add_fields of an earlier call, and has lasted only for that")
      else if (listed%origin /= COPIED .and. needs_converting(listed)) then
        call make_copy(this, listed)
      end if
    end do
    call refuse_sharing(this%layout, is_load=run == MEASURING)
    if (run == MEASURING .and. has_copies(this)) call c_deliver_by(job%handle, c_funloc(deliver), c_loc(this))
  end subroutine

  ! The first of the loans whose memory proves to have been freed, or 0. gfortran lets a function's
  ! result be lent, and frees it at once. A large one is then unmapped, and a small one is handed out next.
  recursive integer function first_freed(lent) result(at)
    type(loan), intent(in) :: lent(:)
    integer(c_intptr_t), target :: first
    do at = 1, size(lent)
      first = address(lent(at)%array%data)
      if (first == 0 .or. lent(at)%bytes == 0 .or. lent(at)%refusal /= "") cycle
      if (.not. is_mapped_memory(first)) then
        ! A sandbox may refuse the question, and a GPU's memory is refused for what it is.
        if (is_mapped_memory(address(c_loc(first))) .and. c_reach(cells(first=first, width=1)) /= 0) return
      end if
      ! glibc hands out up to seven small blocks that it has kept aside, before the one that was freed last.
      if (is_handed_out(first, lent(at)%bytes, tries=merge(8, 1, lent(at)%bytes <= 1024))) return
    end do
    at = 0
  end function

  ! Whether one of so many new allocations overlaps these `bytes`.
  recursive logical function is_handed_out(first, bytes, tries) result(overlaps)
    integer(c_intptr_t), intent(in) :: first
    integer(c_size_t), intent(in) :: bytes
    integer, intent(in) :: tries
    ! glibc maps anything larger, and to free that would change how it treats the model's arrays.
    integer(c_size_t), parameter :: LARGEST = 131000
    integer(c_int8_t), allocatable, target :: probe(:)
    integer :: failure
    overlaps = .false.
    allocate(probe(min(bytes, LARGEST)), stat=failure)
    if (failure /= 0) return
    overlaps = address(c_loc(probe)) < first + bytes .and. first < address(c_loc(probe)) + min(bytes, LARGEST)
    if (.not. overlaps .and. tries > 1) overlaps = is_handed_out(first, bytes, tries - 1)
  end function

  logical function is_mapped_memory(place)
    integer(c_intptr_t), intent(in) :: place
    ! With this flag, msync does nothing else.
    integer(c_int), parameter :: MS_ASYNC = 1
    is_mapped_memory = msync(place - modulo(place, int(getpagesize(), c_intptr_t)), 1_c_size_t, MS_ASYNC) == 0
  end function

  logical function has_copies(this)
    type(array_call), intent(in) :: this
    has_copies = this%layout%length > 0
    if (has_copies) has_copies = any(this%layout%variables(:this%layout%length)%call_number == this%number)
  end function

  recursive subroutine run_add_fields(this, layout, run)
    type(array_call), intent(inout), target :: this
    type(sheaf_layout), intent(inout), target :: layout
    integer, intent(in) :: run
    this%run = run
    this%adds = 0
    layout%current_call = c_loc(this)
    layout%home = address(c_loc(layout%home))
    if (associated(this%add_fields)) call this%add_fields(layout)
  end subroutine

  ! What `layout%add` does, whatever the type.
  recursive subroutine add(layout, given)
    class(sheaf_layout), intent(inout), target :: layout
    type(loan), intent(in) :: given
    type(array_call), pointer :: this
    integer :: at
    if (layout%home /= address(c_loc(layout%home))) then
      call enter(layout, given, ADDED_ONCE, layout%c_order, at)
      if (given%refusal /= "" .or. .not. c_associated(given%array%data)) return
      if (c_is_static(given%array%data) /= 0) return
      call refuse(layout%variables(at), "is on the heap or a stack, where it may have moved or ended " // &
        "since it was added. Name it in the call with sheaf_lend, add it in add_fields, or make it " // &
        "static with the SAVE attribute")
      return
    end if

    call c_f_pointer(layout%current_call, this)
    this%adds = this%adds + 1
    if (this%run == GIVING .or. this%run == CHECKING) then
      call hand_over(this, given)
      return
    end if
    call enter(layout, given, COPIED, layout%c_order, at)
    call make_copy(this, layout%variables(at))
    if (this%adds > size(this%added)) call resize(this%added, 2 * this%adds)
    this%added(this%adds) = at
  end subroutine

  ! Gives a variable a copy, which in a save holds its cells as they are now.
  recursive subroutine make_copy(this, listed)
    type(array_call), intent(in) :: this
    type(variable), intent(inout) :: listed
    type(cells) :: own
    listed%call_number = this%number
    if (allocated(listed%refusal)) return
    own = cells_of(listed)
    if (packed_bytes(own) == 0) return
    if (c_reach(own) == 0) then
      call refuse(listed, "is on a GPU; copy it to the host first")
      return
    end if
    listed%copy = c_reserve(this%job, packed_bytes(own))
    if (.not. c_associated(listed%copy)) then
      listed%array%type = -SHEAF_NO_MEMORY
      call refuse(listed, "finds no memory for its copy. sheaf_lend needs none, except for a default logical")
    else if (this%run == TAKING) then
      call c_pack(own, listed%copy, packed_bytes(own))
    end if
  end subroutine

  ! The library calls this when a load has filled all blocks. It gives null, or why the load must fail.
  recursive function deliver(context) result(failure) bind(c, name="")
    type(c_ptr), value :: context
    type(c_ptr) :: failure
    type(array_call), pointer :: this
    type(sheaf_layout), target :: visitor
    integer :: run
    call c_f_pointer(context, this)
    call convert_logicals(this)
    do run = GIVING, CHECKING
      if (size(this%added) == 0 .or. allocated(this%failure)) exit
      call run_add_fields(this, visitor, run)
      if (this%adds /= size(this%added)) call fail(this, "its add_fields adds other variables in each run of a load")
    end do
    if (size(this%added) > 0 .and. .not. allocated(this%failure)) call fail_if_shared(this)
    ! add_fields may have changed them. The library sees to the other variables that it has not added.
    if (size(this%added) > 0) call convert_logicals(this)
    failure = c_null_ptr
    if (allocated(this%failure)) failure = c_loc(this%failure)
  end function

  ! Fails a load whose add_fields has added memory that is also lent, or added once.
  recursive subroutine fail_if_shared(this)
    type(array_call), intent(inout), target :: this
    type(variable), pointer :: variables(:)
    type(cells), allocatable :: all_cells(:)
    integer(c_size_t) :: pair(2)
    integer :: at
    variables => this%layout%variables(:this%layout%length)
    if (all(variables%origin == COPIED)) return
    allocate(all_cells(size(variables)))
    do at = 1, size(variables)
      all_cells(at) = cells_of(variables(at))
    end do
    pair = 0
    if (c_find_sharing(all_cells, merge(0_c_int, 1_c_int, variables%origin == COPIED), &
        size(variables, kind=c_size_t), pair) /= SHEAF_OK) then
      call fail(this, "it finds no memory to compare its variables")
    else if (pair(1) /= 0) then
      call fail(this, "its array " // name_of(variables(pair(2))) // " shares memory with " // &
        name_of(variables(pair(1))) // ". Give each a variable of its own")
    end if
  end subroutine

  ! Gives the default logicals that were lent or added once what has been loaded for them.
  recursive subroutine convert_logicals(this)
    type(array_call), intent(inout), target :: this
    logical :: ignored
    integer :: at
    do at = 1, this%layout%length
      if (this%layout%variables(at)%origin /= COPIED) call give_copy(this, at, ignored)
    end do
  end subroutine

  ! Gives a variable the cells of its copy, if it has one.
  recursive subroutine give_copy(this, at, has_changed)
    type(array_call), intent(inout), target :: this
    integer, intent(in) :: at
    logical, intent(out) :: has_changed
    type(variable), pointer :: listed
    type(cells) :: own
    listed => this%layout%variables(at)
    has_changed = .false.
    if (.not. c_associated(listed%copy)) return
    own = cells_of(listed)
    if (c_reach(own) == 0) then
      call fail(this, "its array " // name_of(listed) // " is on a GPU in a later run of add_fields")
    else if (is_mapped(listed%array)) then
      has_changed = c_unpack_mapped(own, this%arrays(at), listed%copy) /= 0
    else
      has_changed = c_unpack(own, listed%copy, packed_bytes(own)) /= 0
    end if
  end subroutine

  ! Gives the variable of a later run the cells that were loaded for the same add of the first.
  recursive subroutine hand_over(this, given)
    type(array_call), intent(inout), target :: this
    type(loan), intent(in) :: given
    type(variable), pointer :: listed
    logical :: has_changed
    if (this%adds > size(this%added) .or. allocated(this%failure)) return
    listed => null()
    if (this%added(this%adds) <= this%layout%length) listed => this%layout%variables(this%added(this%adds))
    if (.not. is_alike(listed, given)) then
      call fail(this, "its array " // trim(given%name) // " is not added alike in each run of add_fields")
      return
    end if
    listed%array = given%array
    call give_copy(this, this%added(this%adds), has_changed)
    ! Only a variable that has its cells again shows that the model has them. That it is static shows
    ! nothing, since compilers make a large local array static.
    if (this%run == CHECKING .and. has_changed) then
      call fail(this, "its array " // trim(given%name) // " has not kept what was loaded. If it is a work " // &
        "array, add_fields must both fill it from the model before the add, and copy it back after the add")
    end if
  end subroutine

  logical function is_alike(listed, given)
    type(variable), intent(in), pointer :: listed
    type(loan), intent(in) :: given
    is_alike = associated(listed) .and. given%refusal == ""
    if (.not. is_alike) return
    is_alike = is_same_block(listed, given) .and. listed%array%type == given%array%type .and. &
      listed%array%axes == given%array%axes .and. listed%mapped_cells == given%mapped_cells .and. &
      listed%width == given%width
  end function

  subroutine fail(this, why)
    type(array_call), intent(inout) :: this
    character(len=*), intent(in) :: why
    if (.not. allocated(this%failure)) call put(this%failure, c_text(why))
  end subroutine

  ! Two static variables that share memory are one work array, which can hold only the last field that
  ! passed through it. What is lent is as the model means it, but a load could fill only one of the two.
  recursive subroutine refuse_sharing(layout, is_load)
    type(sheaf_layout), intent(inout), target :: layout
    logical, intent(in) :: is_load
    type(variable), pointer :: variables(:)
    type(cells), allocatable :: all_cells(:)
    integer(c_size_t) :: pair(2)
    integer :: status, at
    if (layout%length < 2) return
    variables => layout%variables(:layout%length)
    allocate(all_cells(size(variables)))
    do at = 1, size(variables)
      if (allocated(variables(at)%refusal) .or. variables(at)%origin == COPIED) cycle
      if (is_load .or. variables(at)%origin == ADDED_ONCE) all_cells(at) = cells_of(variables(at))
    end do
    pair = 0
    status = c_find_sharing(all_cells, spread(1_c_int, 1, size(variables)), size(variables, kind=c_size_t), pair)
    if (status /= SHEAF_OK) then
      variables(1)%array%type = -status
      call refuse(variables(1), "finds no memory to be compared with the others")
    else if (pair(1) /= 0) then
      call refuse(variables(pair(2)), "shares memory with " // name_of(variables(pair(1))) // &
        ". Give each a variable of its own, or add them in add_fields, which copies")
    end if
  end subroutine

  ! Describes the call to C. This comes last, because a layout's texts move as it grows.
  recursive subroutine list(this)
    type(array_call), intent(inout), target :: this
    type(variable), pointer :: listed
    integer :: at
    allocate(this%arrays(this%layout%length))
    do at = 1, size(this%arrays)
      listed => this%layout%variables(at)
      this%arrays(at) = listed%array
      this%arrays(at)%name = c_loc(listed%name)
      if (allocated(listed%refusal)) this%arrays(at)%refusal = c_loc(listed%refusal)
      if (listed%call_number == this%number) then
        this%arrays(at)%data = listed%copy
        this%arrays(at)%before = 0
        this%arrays(at)%after = 0
      end if
      if (listed%may_be_longer .and. .not. allocated(listed%refusal)) then
        this%arrays(at)%type = listed%array%type + MAY_BE_LONGER
      end if
      if (listed%is_in_c_order) call reverse(this%arrays(at))
    end do
    call describe(this%layout, this%lists, this%metadata)
  end subroutine

  subroutine reverse(array)
    type(sheaf_array), intent(inout) :: array
    integer :: axes
    axes = min(int(array%axes), MAX_AXES)
    array%order = ORDER_C
    array%shape(:axes) = array%shape(axes:1:-1)
    array%start(:axes) = array%start(axes:1:-1)
    array%count(:axes) = array%count(axes:1:-1)
    array%before(:axes) = array%before(axes:1:-1)
    array%after(:axes) = array%after(axes:1:-1)
  end subroutine

  ! Points `metadata` at `lists`, and those at the layout's dimension names and attributes.
  recursive subroutine describe(layout, lists, metadata)
    type(sheaf_layout), intent(in), target :: layout
    type(metadata_lists), intent(out), target :: lists
    type(c_metadata), intent(out) :: metadata
    integer :: at, named
    allocate(lists%dimensions(layout%length + 1))
    named = 0
    do at = 1, layout%length
      if (.not. layout%variables(at)%has_dimensions) cycle
      named = named + 1
      lists%dimensions(named)%array = c_loc(layout%variables(at)%name)
      lists%dimensions(named)%names = layout%variables(at)%dimensions
    end do
    metadata = c_metadata(c_loc(lists%dimensions), named)
    if (.not. allocated(layout%attributes)) return

    allocate(lists%attributes(layout%attribute_count))
    do at = 1, layout%attribute_count
      associate (from => layout%attributes(at), to => lists%attributes(at))
        to = c_attribute(name=c_loc(from%name), type=from%type, count=from%count)
        if (len(from%array) > 0) to%array = c_loc(from%array)
        to%value = from%on_gpu
        if (allocated(from%bytes)) to%value = c_loc(from%bytes)
      end associate
    end do
    metadata%attributes = c_loc(lists%attributes)
    metadata%attribute_count = size(lists%attributes)
  end subroutine

  ! A layout's variables.

  ! Puts `given` in the place of an earlier entry for the same variable, or else at the end.
  recursive subroutine enter(layout, given, origin, is_in_c_order, at)
    class(sheaf_layout), intent(inout) :: layout
    type(loan), intent(in) :: given
    integer, intent(in) :: origin
    logical, intent(in) :: is_in_c_order
    integer, intent(out) :: at
    type(variable) :: new
    integer :: bucket, axis, axes
    new%array = given%array
    new%width = given%width
    new%mapped_cells = given%mapped_cells
    new%origin = origin
    new%may_be_longer = given%may_be_longer
    ! A list of texts has no order in any language, but its characters have two axes. They take C's.
    new%is_in_c_order = is_in_c_order .or. (given%array%type == SHEAF_CHAR .and. given%array%axes == 2)
    call put(new%name, c_text(given%name))
    if (given%refusal /= "") call refuse(new, given%refusal)
    new%has_dimensions = given%has_dimensions
    axes = merge(given%array%axes, 0_c_int, given%has_dimensions)
    do axis = 1, axes
      new%dimensions(merge(axes + 1 - axis, axis, new%is_in_c_order)) = given%dimensions(axis)
    end do

    call make_room(layout, 1)
    bucket = bucket_of(new, size(layout%buckets))
    at = layout%buckets(bucket)
    do while (at /= 0)
      if (replaces(given, origin, layout%variables(at))) exit
      at = layout%variables(at)%next
    end do
    if (at == 0) then
      layout%length = layout%length + 1
      at = layout%length
      new%next = layout%buckets(bucket)
      layout%buckets(bucket) = at
    else
      new%next = layout%variables(at)%next
    end if
    layout%variables(at) = new
  end subroutine

  logical function replaces(given, origin, old)
    type(loan), intent(in) :: given
    integer, intent(in) :: origin
    type(variable), intent(in) :: old
    replaces = is_same_block(old, given)
    if (.not. replaces .or. .not. c_associated(old%array%data)) return
    ! What a call lends or adds stands beside a sound static variable, which only another such replaces.
    if (old%has_served .and. (origin == ADDED_ONCE .or. old%origin /= ADDED_ONCE .or. allocated(old%refusal))) return
    ! Two variables that serve one call may load the same cells.
    replaces = c_associated(given%array%data, old%array%data)
  end function

  logical function is_same_block(listed, given)
    type(variable), intent(in) :: listed
    type(loan), intent(in) :: given
    is_same_block = name_of(listed) == given%name .and. &
      all(listed%array%start == given%array%start .and. listed%array%count == given%array%count)
  end function

  ! Makes room for `more` variables. Doubling keeps the time linear in their number.
  recursive subroutine make_room(layout, more)
    class(sheaf_layout), intent(inout) :: layout
    integer, intent(in) :: more
    type(variable), allocatable :: longer(:)
    integer :: at, bucket
    if (allocated(layout%variables)) then
      if (layout%length + more <= size(layout%variables)) return
      deallocate(layout%buckets)
    end if
    allocate(longer(2 * layout%length + more))
    allocate(layout%buckets(size(longer)), source=0)
    do at = 1, layout%length
      longer(at) = layout%variables(at)
      bucket = bucket_of(longer(at), size(longer))
      longer(at)%next = layout%buckets(bucket)
      layout%buckets(bucket) = at
    end do
    call move_alloc(longer, layout%variables)
  end subroutine

  recursive integer function bucket_of(listed, buckets)
    type(variable), intent(in) :: listed
    integer, intent(in) :: buckets
    ! Lehmer's generator, with which no product overflows.
    integer(c_int64_t), parameter :: MODULUS = 2147483647, MULTIPLIER = 48271
    integer(c_int64_t) :: hash
    integer :: at
    hash = 0
    do at = 1, len(listed%name)
      hash = modulo((hash + ichar(listed%name(at:at))) * MULTIPLIER, MODULUS)
    end do
    do at = 1, MAX_AXES
      hash = modulo((hash + modulo(listed%array%start(at), MODULUS)) * MULTIPLIER, MODULUS)
    end do
    bucket_of = 1 + int(modulo(hash, int(buckets, c_int64_t)))
  end function

  subroutine refuse(listed, why)
    type(variable), intent(inout) :: listed
    character(len=*), intent(in) :: why
    call put(listed%refusal, c_text(why))
  end subroutine

  pure function name_of(listed)
    type(variable), intent(in) :: listed
    character(len=len(listed%name) - 1) :: name_of
    name_of = listed%name(:len(name_of))
  end function

  ! A default logical has several bytes, whose bits differ between compilers. A stored one has one.
  pure logical function needs_converting(listed)
    type(variable), intent(in) :: listed
    needs_converting = listed%array%type == SHEAF_BOOL .and. listed%width > 1
  end function

  pure logical function is_mapped(array)
    type(sheaf_array), intent(in) :: array
    is_mapped = any(array%count == MAPPED)
  end function

  ! The cells of a variable that lie inside its halo.
  recursive function cells_of(listed) result(inside)
    type(variable), intent(in) :: listed
    type(cells) :: inside
    integer(c_intptr_t) :: stride
    integer :: axis
    inside = cells(first=address(listed%array%data), width=listed%width, axes=listed%array%axes)
    if (needs_converting(listed)) inside%truth = transfer(.true., 0)
    stride = listed%width
    if (is_mapped(listed%array)) then
      inside%axes = 1
      inside%extents(1) = listed%mapped_cells
      inside%strides(1) = stride
      return
    end if
    do axis = 1, listed%array%axes
      inside%first = inside%first + stride * listed%array%before(axis)
      inside%extents(axis) = listed%array%count(axis)
      inside%strides(axis) = stride
      stride = stride * (listed%array%before(axis) + listed%array%count(axis) + listed%array%after(axis))
    end do
  end function

  ! Cells in memory.

  ! Finds the cells of any variable or section.
  recursive subroutine locate(data, found, has_no_gaps)
    type(*), intent(in), target :: data(..)
    type(cells), intent(out) :: found
    logical, intent(out), optional :: has_no_gaps
    integer(c_int) :: is_contiguous
    call measure(data, found)
    is_contiguous = c_locate(data, c_funloc(cfi_address), found)
    if (present(has_no_gaps)) has_no_gaps = is_contiguous /= 0
  end subroutine

  ! Without bind(c), gfortran takes an array whose last upper bound is -1 for one of assumed size.
  recursive subroutine measure(data, found) bind(c, name="")
    type(*), intent(in) :: data(..)
    type(cells), intent(inout) :: found
    integer :: axis
    found%axes = rank(data)
    do axis = 1, rank(data)
      ! An assumed size is negative, and so is the extent of a section such as t(7:5) in gfortran.
      found%extents(axis) = max(size(data, axis, c_size_t), 0_c_size_t)
    end do
  end subroutine

  recursive integer(c_size_t) function last_extent(data) bind(c, name="")
    type(*), intent(in) :: data(..)
    last_extent = size(data, rank(data), c_size_t)
  end function

  pure integer(c_size_t) function packed_bytes(found)
    type(cells), intent(in) :: found
    packed_bytes = product(found%extents(:found%axes)) * merge(found%width, 1_c_size_t, found%truth == 0)
  end function

  recursive subroutine unpack_to(found, packed, bytes)
    type(cells), intent(in) :: found
    type(c_ptr), intent(in) :: packed
    integer(c_size_t), intent(in) :: bytes
    integer(c_int) :: ignored
    ignored = c_unpack(found, packed, bytes)
  end subroutine

  ! The word of a C descriptor that has the type in gfortran, and otherwise 0.
  !
  ! gfortran gives a component of polymorphic cells the stride of their declared type, which may show no
  ! gaps. But it leaves their type in the descriptor, and that shows where no type is declared.
  recursive integer(c_int64_t) function type_word(data) bind(c, name="")
    type(*), intent(in) :: data(..)
    integer(c_int64_t) :: words(3)
    call copy_descriptor(words, data, c_sizeof(words))
    type_word = merge(words(3), 0_c_int64_t, index(compiler_version(), "GCC") == 1)
  end function

  ! Notes where a variable is, and takes all of it for the block.
  recursive subroutine find(lent, data, declared_type)
    type(loan), intent(inout) :: lent
    type(*), intent(in), target :: data(..)
    integer(c_int64_t), intent(in) :: declared_type
    type(cells) :: found
    logical :: has_no_gaps
    call locate(data, found, has_no_gaps)
    lent%refusal = ""
    lent%width = found%width
    lent%bytes = packed_bytes(found)
    lent%array%axes = int(found%axes, c_int)
    lent%array%count = found%extents(:MAX_AXES)
    ! An assumed size, as of t(nx, *), is the extent -1. gfortran makes it the upper bound -1 instead, so
    ! it cannot be told from a variable that really ends there, unless that leaves a negative extent.
    if (rank(data) > 0) then
      lent%has_no_extent = last_extent(data) == -1
      lent%may_be_longer = size(data, rank(data), c_size_t) == -1
    end if
    if (packed_bytes(found) == 0) return
    lent%array%data = transfer(found%first, lent%array%data)
    if (found%axes > 0 .and. has_no_gaps) has_no_gaps = type_word(data) == declared_type
    if (.not. has_no_gaps) lent%refusal = "is not contiguous; give all of it, and its halo"
  end subroutine

  ! Notes which block of which array a variable is.
  recursive subroutine place(lent, name, type, shape, start, halo, halo_after, dimensions, map, axis)
    type(loan), intent(inout) :: lent
    character(len=*), intent(in) :: name
    integer, intent(in) :: type
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    integer :: axes, at
    axes = lent%array%axes
    if (present(map) .and. present(shape)) axes = max(axes, size(shape))
    lent%name = name
    lent%array%type = int(type, c_int)
    lent%array%replicated = merge(0_c_int, 1_c_int, present(shape))
    if (len_trim(name) > NAME_ROOM) lent%refusal = "has too long a name"
    if (axes + merge(1, 0, type == SHEAF_CHAR) > MAX_AXES) lent%refusal = "has too many axes"
    if (lent%refusal /= "") return

    if (.not. present(map)) then
      call place_block(lent, shape, start, halo, halo_after)
      if (present(axis)) lent%refusal = "has an axis, but no map"
    else if (present(start) .or. present(halo) .or. present(halo_after) .or. .not. present(shape)) then
      lent%refusal = "has a map, and so needs a shape, and no start or halo"
    else
      call place_by_map(lent, shape, map, axis)
    end if
    if (lent%refusal /= "") return

    if (present(dimensions)) then
      lent%has_dimensions = size(dimensions) == axes
      do at = 1, merge(axes, 0, lent%has_dimensions)
        lent%dimensions(at) = c_keep_name(c_text(dimensions(at)))
      end do
      if (.not. lent%has_dimensions) lent%refusal = "needs one entry in dimensions for each axis"
    end if
    if (type == SHEAF_CHAR) call add_length_axis(lent)
  end subroutine

  recursive subroutine place_block(lent, shape, start, halo, halo_after)
    type(loan), intent(inout) :: lent
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    integer :: axes
    axes = lent%array%axes
    if (present(shape) .neqv. present(start)) lent%refusal = "needs both shape and start"
    call take(halo, "halo", 0, lent%array%before(:axes), lent%refusal)
    lent%array%after = lent%array%before
    call take(halo_after, "halo_after", 0, lent%array%after(:axes), lent%refusal)
    lent%array%count = lent%array%count - lent%array%before - lent%array%after
    if (any(lent%array%count < 0)) lent%refusal = "is smaller than its halo"
    lent%array%shape = lent%array%count
    call take(shape, "shape", 0, lent%array%shape(:axes), lent%refusal)
    call take(start, "start", 1, lent%array%start(:axes), lent%refusal)
    if (.not. lent%has_no_extent) return
    ! An idle rank's t(7:5) looks just the same in gfortran. One that starts at the array's end is empty.
    if (present(shape) .and. lent%array%start(axes) == lent%array%shape(axes)) return
    lent%refusal = "has an assumed size, or the extent -1; give a section, such as t(:, :ny)"
  end subroutine

  ! As sheaf_array_by_map. The map has as many axes of `shape` as the variable's other axes leave.
  recursive subroutine place_by_map(lent, shape, map, axis)
    type(loan), intent(inout) :: lent
    integer, intent(in) :: shape(:)
    type(sheaf_map), intent(in) :: map
    integer, intent(in), optional :: axis
    integer(c_int64_t) :: held(MAX_AXES)
    integer :: own_axes, first, last
    own_axes = lent%array%axes
    held = lent%array%count
    first = merge(1, 0, own_axes == 1)
    if (present(axis)) first = axis
    last = first + size(shape) - own_axes
    if (first < 1 .or. first > own_axes .or. last < first) then
      lent%refusal = "has a map, and so needs the axis along which that runs, and a shape that has it"
      return
    end if
    if (held(first) /= map%length) lent%refusal = "is not as long as its map, along the map's axis"
    if (any(held(:first - 1) /= shape(:first - 1)) .or. any(held(first + 1:own_axes) /= shape(last + 1:))) then
      lent%refusal = "has a map, and so must have the whole of every other axis"
    end if

    lent%mapped_cells = product(held(:own_axes))
    lent%array%axes = size(shape, kind=c_int)
    call take(shape, "shape", 0, lent%array%shape(:size(shape)), lent%refusal)
    lent%array%count = lent%array%shape
    lent%array%count(first:last) = MAPPED
    lent%array%start(first:last) = map%handle
  end subroutine

  ! Stores a list, if it is given, counted from 0 where the caller counts from `least`.
  subroutine take(given, what, least, stored, refusal)
    integer, intent(in), optional :: given(:)
    character(len=*), intent(in) :: what
    integer, intent(in) :: least
    integer(c_int64_t), intent(inout) :: stored(:)
    character(len=*), intent(inout) :: refusal
    if (.not. present(given)) return
    if (size(given) /= size(stored)) then
      refusal = "needs one entry in " // what // " for each axis"
    else if (any(given < least)) then
      refusal = "has an entry in " // what // " below " // achar(iachar("0") + least)
    else
      stored = given - least
    end if
  end subroutine

  ! A text is stored as characters, along an axis of its own that varies fastest.
  recursive subroutine add_length_axis(lent)
    type(loan), intent(inout) :: lent
    character(len=32) :: name
    integer :: axis
    associate (array => lent%array, length => int(lent%width, c_int64_t))
      array%shape = eoshift(array%shape, -1, length)
      array%count = eoshift(array%count, -1, length)
      array%start = eoshift(array%start, -1)
      array%before = eoshift(array%before, -1)
      array%after = eoshift(array%after, -1)
      array%axes = array%axes + 1_c_int
    end associate
    if (lent%has_dimensions) then
      do axis = lent%array%axes, 2, -1
        lent%dimensions(axis) = lent%dimensions(axis - 1)
      end do
      write (name, "(a, i0)") "string", lent%width
      lent%dimensions(1) = c_keep_name(c_text(name))
    end if
    lent%mapped_cells = lent%mapped_cells * lent%width
    lent%width = 1
  end subroutine

  ! Small things.

  recursive subroutine resize(numbers, length)
    integer, allocatable, intent(inout) :: numbers(:)
    integer, intent(in) :: length
    integer, allocatable :: resized(:)
    allocate(resized(length))
    resized(:min(length, size(numbers))) = numbers(:min(length, size(numbers)))
    call move_alloc(resized, numbers)
  end subroutine

  subroutine put(text, value)
    character(len=:), allocatable, intent(out) :: text
    character(len=*), intent(in) :: value
    allocate(character(len=len(value)) :: text)
    text(:) = value
  end subroutine

  recursive subroutine put_from_c(text, value)
    character(len=:), allocatable, intent(out) :: text
    type(c_ptr), intent(in) :: value
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(value, letters, [strlen(value)])
    call put(text, transfer(letters, repeat(" ", size(letters))))
  end subroutine

  pure function c_text(text)
    character(len=*), intent(in) :: text
    character(kind=c_char, len=len_trim(text) + 1) :: c_text
    c_text = trim(text) // c_null_char
  end function

  pure integer(c_intptr_t) function address(place)
    type(c_ptr), intent(in) :: place
    address = transfer(place, address)
  end function

  ! `add` and `sheaf_lend` for each type.
  !
  ! `data` is a pointer, because for any other argument the compiler may pass a copy, which would not
  ! outlive the function. It also refuses an expression, and what is no TARGET. ASYNCHRONOUS makes it
  ! refuse a vector subscript.

  recursive subroutine add_int8(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    integer(c_int8_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_int8(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_int8(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    integer(c_int8_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_INT8, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_int16(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    integer(c_int16_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_int16(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_int16(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    integer(c_int16_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_INT16, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_int32(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    integer(c_int32_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_int32(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_int32(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    integer(c_int32_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_INT32, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_int64(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_int64(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_int64(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_INT64, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_float32(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    real(c_float), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_float32(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_float32(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    real(c_float), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_FLOAT32, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_float64(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    real(c_double), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_float64(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_float64(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    real(c_double), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_FLOAT64, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_complex64(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    complex(c_float_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_complex64(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_complex64(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    complex(c_float_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_COMPLEX64, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_complex128(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    complex(c_double_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_complex128(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_complex128(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    complex(c_double_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_COMPLEX128, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_logical(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    logical, intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_logical(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_logical(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    logical, intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_BOOL, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_bool(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    logical(c_bool), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_bool(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_bool(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    logical(c_bool), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_BOOL, shape, start, halo, halo_after, dimensions, map, axis)
  end function

  recursive subroutine add_text(layout, name, data, shape, start, halo, halo_after, dimensions, map, axis)
    class(sheaf_layout), intent(inout), target :: layout
    character(len=*), intent(in) :: name
    character(len=*), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    call add(layout, lend_text(name, data, shape, start, halo, halo_after, dimensions, map, axis))
  end subroutine

  recursive function lend_text(name, data, shape, start, halo, halo_after, dimensions, map, axis) &
      result(lent)
    character(len=*), intent(in) :: name
    character(len=*), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(sheaf_map), intent(in), optional :: map
    integer, intent(in), optional :: axis
    type(loan) :: lent
    if (associated(data)) call find(lent, data, type_word(data))
    call place(lent, name, SHEAF_CHAR, shape, start, halo, halo_after, dimensions, map, axis)
  end function
end module
