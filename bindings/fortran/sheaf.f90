! Sheaf for Fortran: a thin layer on sheaf.h, which says what each call promises.
!
! A layout remembers where its variables are, so they must have the TARGET attribute. A mistake in a
! layout is kept until the next collective call, which then fails on all ranks alike.
!
! A plain assignment may move a variable that is on the heap. What is on the stack may be a compiler's
! copy, or end with its procedure. The layout can follow neither. So only a static address is kept, and
! any other is taken within the call that uses it, by a procedure that the call is given.
!
! Models compile this file with their own flags. For -fno-automatic, a procedure that needs fresh
! variables is RECURSIVE. For -fno-realloc-lhs, nothing is allocated by an assignment.
module sheaf
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: sheaf_join, sheaf_join_as, sheaf_leave, sheaf_rank, sheaf_size, sheaf_last_error
  public :: sheaf_save, sheaf_load, sheaf_begin_save, sheaf_test, sheaf_wait
  public :: sheaf_write_all, sheaf_read_all, sheaf_get_attribute, sheaf_get_dimension

  integer, parameter, public :: SHEAF_OK = 0, SHEAF_INVALID = 1, SHEAF_NOT_COMMITTED = 2, &
    SHEAF_EXPIRED = 3, SHEAF_PEER_LOST = 4, SHEAF_UNAVAILABLE = 5, SHEAF_NO_SPACE = 6, &
    SHEAF_CORRUPT = 7, SHEAF_CONFLICT = 8, SHEAF_DENIED = 9, SHEAF_NO_MEMORY = 10

  integer, parameter :: MAX_AXES = 8, ORDER_C = 0, ORDER_FORTRAN = 1
  integer, parameter :: INT32 = 3, INT64 = 4, FLOAT32 = 9, FLOAT64 = 10
  integer, parameter :: COMPLEX64 = 11, COMPLEX128 = 12, UTF8 = 100

  type, public :: sheaf_job
    private
    type(c_ptr) :: handle = c_null_ptr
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

  ! What a c_metadata points at.
  type :: metadata_lists
    type(c_dimensions), allocatable :: dimensions(:)
    type(c_attribute), allocatable :: attributes(:)
  end type

  ! Under -fno-automatic, gfortran does not initialize such a text that is a variable by itself.
  type :: held_text
    character(kind=c_char, len=:), allocatable :: text
  end type

  ! The mark of memory that never moves.
  integer(c_int64_t), parameter :: FIXED = 0

  type :: variable
    type(sheaf_array) :: array
    ! From sheaf_memory_mark, when it was added.
    integer(c_int64_t) :: mark = FIXED
    ! Where the stack ended then.
    integer(c_intptr_t) :: stack_end = 0
    logical :: is_on_stack = .false., has_served = .false.
    character(kind=c_char, len=:), allocatable :: name, refusal
    type(held_text), allocatable :: dimensions(:)
  end type

  ! `array` is empty for an attribute of the checkpoint.
  type :: attribute
    character(kind=c_char, len=:), allocatable :: array, name
    integer :: type = 0, count = 0
    integer(c_int8_t), allocatable :: bytes(:)
  end type

  ! The variables of a checkpoint, and this rank's block of each.
  type, public :: sheaf_layout
    ! A variable that is added while this is set is stored in C order, with its axes reversed.
    logical :: c_order = .false.
    type(variable), allocatable, private :: variables(:)
    type(attribute), allocatable, private :: attributes(:)
  contains
    procedure, private :: add_int32, add_int64, add_float32, add_float64
    procedure, private :: add_complex64, add_complex128
    ! call layout%add(name, data [, shape, start] [, halo] [, halo_after] [, dimensions])
    !
    ! `data` is a block, whose first cell inside the halo has the index `start`, counted from 1, in
    ! an array of `shape`. Without those two it is a whole array or a scalar, the same on all ranks.
    ! `halo` cells are skipped at both ends of each axis, unless `halo_after` gives the far end's.
    ! `dimensions` has a name for each axis.
    !
    ! Only the `add_fields` of a call may add a variable that is on the heap or the stack.
    generic :: add => add_int32, add_int64, add_float32, add_float64, add_complex64, add_complex128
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

    ! These are write_packed, and from_packed or to_packed, without CONTIGUOUS.
    integer(c_int) function writing(job, file, checkpoint, file_size, pieces, count, buffer) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), value :: checkpoint, file_size
      type(sheaf_piece), intent(in) :: pieces(*)
      integer(c_size_t), value :: count
      type(*), intent(in), target :: buffer(..)
    end function

    subroutine copying(value, bytes, length) bind(c)
      import
      type(*), target :: value(..)
      integer(c_size_t), value :: length
      integer(c_int8_t) :: bytes(length)
    end subroutine
  end interface
  procedure(of_job), bind(c, name="sheaf_leave") :: c_leave
  procedure(of_job), bind(c, name="sheaf_rank") :: c_rank
  procedure(of_job), bind(c, name="sheaf_size") :: c_size
  procedure(of_job), bind(c, name="sheaf_test") :: c_test
  procedure(of_job), bind(c, name="sheaf_wait") :: c_wait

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

    integer(c_int) function c_load(job, file, checkpoint, arrays, count) bind(c, name="sheaf_load")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: checkpoint
      type(sheaf_array) :: arrays(*)
      integer(c_size_t), value :: count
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

    integer(c_int) function c_read_all(job, file, checkpoint, pieces, count, buffer) &
        bind(c, name="sheaf_read_all")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: file(*)
      integer(c_int64_t), intent(inout) :: checkpoint
      type(sheaf_piece), intent(in) :: pieces(*)
      integer(c_size_t), value :: count
      type(c_ptr), value :: buffer
    end function

    ! gfortran's own IS_CONTIGUOUS counts a stride in whole cells, and so overlooks a gap that is
    ! smaller than a cell. This counts bytes. `data` must be an array whose type the caller knows.
    integer(c_int) function c_is_contiguous(data) bind(c, name="CFI_is_contiguous")
      import
      type(*), intent(in) :: data(..)
    end function

    subroutine copy_descriptor(words, data, bytes) bind(c, name="memcpy")
      import
      integer(c_int64_t), intent(out) :: words(*)
      type(*), intent(in) :: data(..)
      integer(c_size_t), value :: bytes
    end subroutine

    integer(c_int64_t) function c_memory_mark(array) bind(c, name="sheaf_memory_mark")
      import
      type(sheaf_array) :: array
    end function

    integer(c_int) function c_is_on_stack(place) bind(c, name="sheaf_is_on_stack")
      import
      type(c_ptr), value :: place
    end function

    integer(c_size_t) function c_find_freed(arrays, count) bind(c, name="sheaf_find_freed")
      import
      type(sheaf_array) :: arrays(*)
      integer(c_size_t), value :: count
    end function

    type(c_ptr) function c_last_error() bind(c, name="sheaf_last_error")
      import
    end function

    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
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
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_last_error(), letters, [strlen(c_last_error())])
    call put(sheaf_last_error, transfer(letters, repeat(" ", size(letters))))
  end function

  recursive subroutine sheaf_save(job, file, checkpoint, layout, status, add_fields)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(in) :: checkpoint
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(sheaf_layout), target :: of_call
    type(sheaf_array), allocatable :: arrays(:)
    type(metadata_lists), target :: lists
    type(c_metadata) :: metadata
    call serve(layout, of_call, arrays, add_fields)
    call describe(of_call, lists, metadata)
    status = c_save(job%handle, c_text(file), checkpoint, arrays, length(of_call), metadata)
  end subroutine

  ! The variables may change as soon as this returns, unless `snapshot` is false. Then they must
  ! stay as they are until the save has ended. Its status comes from sheaf_wait.
  recursive subroutine sheaf_begin_save(job, file, checkpoint, layout, snapshot, add_fields)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(in) :: checkpoint
    type(sheaf_layout), target :: layout
    logical, intent(in), optional :: snapshot
    integer(c_int) :: mode, ignored
    procedure(adding), optional :: add_fields
    type(sheaf_layout), target :: of_call
    type(sheaf_array), allocatable :: arrays(:)
    type(metadata_lists), target :: lists
    type(c_metadata) :: metadata
    call serve(layout, of_call, arrays, add_fields)
    call describe(of_call, lists, metadata)
    mode = 1
    if (present(snapshot)) mode = merge(1, 0, snapshot)
    ! Beginning fails only if there is no job, and sheaf_wait then reports that.
    ignored = c_begin_save(job%handle, c_text(file), checkpoint, arrays, length(of_call), &
      metadata, mode)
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
  recursive subroutine sheaf_load(job, file, checkpoint, layout, status, add_fields)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(inout) :: checkpoint
    ! With intent(in), a compiler might assume that the layout's variables do not change.
    type(sheaf_layout), target :: layout
    integer, intent(out) :: status
    procedure(adding), optional :: add_fields
    type(sheaf_layout), target :: of_call
    type(sheaf_array), allocatable :: arrays(:)
    call serve(layout, of_call, arrays, add_fields)
    status = c_load(job%handle, c_text(file), checkpoint, arrays, length(of_call))
  end subroutine

  ! If `buffer` had an assumed size, gfortran would overlook the gaps in a pointer to a component.
  recursive subroutine sheaf_write_all(job, file, checkpoint, file_size, pieces, buffer, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(in) :: checkpoint, file_size
    type(sheaf_piece), intent(in) :: pieces(:)
    type(*), intent(in), target :: buffer(..)
    integer, intent(out) :: status
    procedure(writing), pointer :: write_any
    ! An empty section such as t(7:5, :) has a negative extent, on which gfortran's packing crashes.
    if (size(buffer, kind=c_size_t) <= 0 .or. has_no_gaps(buffer)) then
      status = c_write_all(job%handle, c_text(file), checkpoint, file_size, pieces, &
        size(pieces, kind=c_size_t), c_loc(buffer))
      return
    end if
    call c_f_procpointer(c_funloc(write_packed), write_any)
    status = write_any(job%handle, c_text(file), checkpoint, file_size, pieces, &
      size(pieces, kind=c_size_t), buffer)
  end subroutine

  recursive subroutine sheaf_read_all(job, file, checkpoint, pieces, buffer, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    integer(c_int64_t), intent(inout) :: checkpoint
    type(sheaf_piece), intent(in) :: pieces(:)
    type(*), intent(inout), target :: buffer(..)
    integer, intent(out) :: status
    integer(c_int8_t), allocatable, target :: packed(:)
    integer(c_size_t) :: bytes
    type(c_ptr) :: place
    bytes = sum(pieces%length)
    place = c_loc(buffer)
    if (bytes > 0 .and. .not. has_no_gaps(buffer)) then
      allocate(packed(bytes), stat=status)
      ! Without a buffer the call fails on all ranks.
      place = c_null_ptr
      if (status == 0) place = c_loc(packed)
    end if
    status = c_read_all(job%handle, c_text(file), checkpoint, pieces, &
      size(pieces, kind=c_size_t), place)
    if (allocated(packed) .and. status == SHEAF_OK) call copy(c_funloc(to_packed), buffer, packed)
  end subroutine

  ! No caller may see a CONTIGUOUS argument. gfortran would pass a name from ASSOCIATE with its gaps,
  ! and from version 13 on a packed section with its old strides. So these three are called as C would
  ! call them. They then look at the strides themselves, and make a packed copy if they need one.

  integer(c_int) function write_packed(job, file, checkpoint, file_size, pieces, count, buffer) &
      bind(c, name="")
    type(c_ptr), value :: job
    character(kind=c_char), intent(in) :: file(*)
    integer(c_int64_t), value :: checkpoint, file_size
    type(sheaf_piece), intent(in) :: pieces(*)
    integer(c_size_t), value :: count
    type(*), intent(in), contiguous, target :: buffer(..)
    write_packed = c_write_all(job, file, checkpoint, file_size, pieces, count, c_loc(buffer))
  end function

  recursive subroutine from_packed(value, bytes, length) bind(c, name="")
    type(*), intent(in), contiguous, target :: value(..)
    integer(c_size_t), value :: length
    integer(c_int8_t), intent(out) :: bytes(length)
    integer(c_int8_t), pointer :: packed(:)
    call c_f_pointer(c_loc(value), packed, [length])
    bytes = packed
  end subroutine

  recursive subroutine to_packed(value, bytes, length) bind(c, name="")
    integer(c_size_t), value :: length
    integer(c_int8_t), intent(in) :: bytes(length)
    type(*), intent(inout), contiguous, target :: value(..)
    integer(c_int8_t), pointer :: packed(:)
    call c_f_pointer(c_loc(value), packed, [length])
    packed = bytes
  end subroutine

  ! Copies between `value` and `bytes`, by one of those two.
  recursive subroutine copy(direction, value, bytes)
    type(c_funptr), value :: direction
    type(*), target :: value(..)
    integer(c_int8_t) :: bytes(:)
    procedure(copying), pointer :: copy_any
    call c_f_procpointer(direction, copy_any)
    call copy_any(value, bytes, size(bytes, kind=c_size_t))
  end subroutine

  ! The name of an array's axis, counted from 1, in the checkpoint that the last sheaf_load read.
  recursive subroutine sheaf_get_dimension(job, array, axis, name, status)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: array
    integer, intent(in) :: axis
    character(len=:), allocatable, intent(out) :: name
    integer, intent(out) :: status
    character(kind=c_char, len=256) :: found
    integer(c_size_t) :: count
    count = len(found)
    status = c_get_dimension(job%handle, c_text(array), int(axis - 1, c_int), found, count)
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
    integer, parameter :: WIDTH = 8
    integer(c_int64_t), allocatable, target :: found(:)
    integer(c_int8_t), pointer :: bytes(:)
    integer(c_size_t) :: count
    ! An assumed size is negative.
    count = max(size(value, kind=c_size_t), 0_c_size_t)
    allocate(found(count + 1))
    call get(job, name, type, c_loc(found), count, status, array)
    if (status /= SHEAF_OK .or. count == 0) return
    call c_f_pointer(c_loc(found), bytes, [count * WIDTH])
    call copy(c_funloc(to_packed), value, bytes)
  end subroutine

  subroutine get_int64(job, name, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(inout), target :: value(..)
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    call get_numbers(job, name, INT64, value, status, array)
  end subroutine

  subroutine get_float64(job, name, value, status, array)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: name
    real(c_double), intent(inout), target :: value(..)
    integer, intent(out) :: status
    character(len=*), intent(in), optional :: array
    call get_numbers(job, name, FLOAT64, value, status, array)
  end subroutine

  subroutine put(text, value)
    character(len=:), allocatable, intent(out) :: text
    character(len=*), intent(in) :: value
    allocate(character(len=len(value)) :: text)
    text(:) = value
  end subroutine

  pure function c_text(text)
    character(len=*), intent(in) :: text
    character(kind=c_char, len=len_trim(text) + 1) :: c_text
    c_text = trim(text) // c_null_char
  end function

  pure integer(c_size_t) function length(layout)
    class(sheaf_layout), intent(in) :: layout
    length = 0
    if (allocated(layout%variables)) length = size(layout%variables)
  end function

  ! Makes the layout of one call, and its `arrays`. It takes the addresses of the texts last, because
  ! copying or growing a layout moves them.
  recursive subroutine serve(layout, of_call, arrays, add_fields)
    type(sheaf_layout), target :: layout
    type(sheaf_layout), intent(out), target :: of_call
    type(sheaf_array), allocatable, intent(out) :: arrays(:)
    procedure(adding), optional :: add_fields
    type(variable), pointer :: listed
    procedure(run_in_own_frame), pointer :: run
    type(c_funptr), volatile :: not_inlined
    integer(c_intptr_t) :: frame
    integer :: at
    do at = 1, int(length(layout))
      listed => layout%variables(at)
      listed%has_served = .true.
      if (listed%mark /= FIXED) call refuse(listed, "is on the heap, where it may have moved since " // &
        "it was added, or on another thread's stack. Add it in a procedure, and give that to each " // &
        "save or load as add_fields")
      if (listed%is_on_stack) call refuse(listed, "is on the stack, where it may be a compiler's copy " // &
        "or have ended since it was added. Give the variable the SAVE attribute, or add it in add_fields")
    end do
    of_call = layout
    ! Under -flto a direct call may be inlined, and its frame would then hold the model's live variables.
    not_inlined = c_funloc(run_in_own_frame)
    call c_f_procpointer(not_inlined, run)
    call run(add_fields, of_call, frame)

    allocate(arrays(length(of_call)))
    do at = 1, size(arrays)
      listed => of_call%variables(at)
      if (.not. listed%has_served) then
        if (has_gone(listed, frame)) call refuse(listed, "has not outlived add_fields " // &
          "as it was added: it is a local variable or a compiler's copy, or has been changed")
      end if
      arrays(at) = listed%array
      arrays(at)%name = c_loc(listed%name)
      if (allocated(listed%refusal)) arrays(at)%refusal = c_loc(listed%refusal)
    end do

    ! Freed memory may look untouched until the call itself reuses it.
    at = int(c_find_freed(arrays, length(of_call))) + 1
    if (at > size(arrays)) return
    listed => of_call%variables(at)
    call refuse(listed, "has not outlived add_fields: it is a local variable or a compiler's copy, " // &
      "and has been freed")
    arrays(at)%refusal = c_loc(listed%refusal)
  end subroutine

  ! Runs `add_fields`, and gives an address on the stack below which nothing outlives that.
  recursive subroutine run_in_own_frame(add_fields, layout, frame)
    procedure(adding), optional :: add_fields
    type(sheaf_layout), intent(inout) :: layout
    integer(c_intptr_t), intent(out) :: frame
    integer, target :: marker
    if (present(add_fields)) call add_fields(layout)
    frame = address(c_loc(marker))
  end subroutine

  ! Whether a variable is seen not to have outlived the `add_fields` whose caller's `frame` is there.
  logical function has_gone(listed, frame)
    type(variable), intent(in) :: listed
    integer(c_intptr_t), intent(in) :: frame
    if (listed%mark == FIXED) then
      has_gone = listed%stack_end <= address(listed%array%data) .and. address(listed%array%data) < frame
    else
      has_gone = c_memory_mark(listed%array) /= listed%mark
    end if
  end function

  pure integer(c_intptr_t) function address(place)
    type(c_ptr), intent(in) :: place
    address = transfer(place, address)
  end function

  subroutine refuse(listed, why)
    type(variable), intent(inout) :: listed
    character(len=*), intent(in) :: why
    call put(listed%refusal, c_text(why))
  end subroutine

  ! Puts `new` in the place of an earlier entry for the same variable, or else at the end.
  recursive subroutine enter(layout, new)
    class(sheaf_layout), intent(inout) :: layout
    type(variable), intent(in) :: new
    type(variable), allocatable :: longer(:)
    integer :: at
    do at = 1, int(length(layout))
      if (replaces(new, layout%variables(at))) exit
    end do
    if (at > length(layout)) then
      allocate(longer(at))
      if (at > 1) longer(:at - 1) = layout%variables
      call move_alloc(longer, layout%variables)
    end if
    layout%variables(at) = new
  end subroutine

  logical function replaces(new, old)
    type(variable), intent(in) :: new, old
    replaces = .false.
    if (new%name /= old%name) return
    if (any(new%array%start /= old%array%start .or. new%array%count /= old%array%count)) return
    ! Two variables that are added for one call may load the same cells.
    replaces = old%has_served .or. .not. c_associated(old%array%data)
    if (.not. replaces) replaces = c_associated(new%array%data, old%array%data)
  end function

  ! Points `metadata` at `lists`, and those at the layout's dimension names and attributes.
  recursive subroutine describe(layout, lists, metadata)
    type(sheaf_layout), intent(in), target :: layout
    type(metadata_lists), intent(out), target :: lists
    type(c_metadata), intent(out) :: metadata
    integer :: at, axis, named
    allocate(lists%dimensions(length(layout) + 1))
    named = 0
    do at = 1, int(length(layout))
      if (.not. allocated(layout%variables(at)%dimensions)) cycle
      named = named + 1
      lists%dimensions(named)%array = c_loc(layout%variables(at)%name)
      do axis = 1, size(layout%variables(at)%dimensions)
        lists%dimensions(named)%names(axis) = c_loc(layout%variables(at)%dimensions(axis)%text)
      end do
    end do
    metadata = c_metadata(c_loc(lists%dimensions), named)
    if (.not. allocated(layout%attributes)) return

    allocate(lists%attributes(size(layout%attributes)))
    do at = 1, size(layout%attributes)
      associate (from => layout%attributes(at), to => lists%attributes(at))
        to = c_attribute(name=c_loc(from%name), type=from%type, count=from%count)
        if (len(from%array) > 0) to%array = c_loc(from%array)
        if (from%count > 0) to%value = c_loc(from%bytes)
      end associate
    end do
    metadata%attributes = c_loc(lists%attributes)
    metadata%attribute_count = size(lists%attributes)
  end subroutine

  ! Copies `count` items of `width` bytes each.
  recursive subroutine set(layout, name, type, value, count, width, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer, intent(in) :: type, count, width
    type(*), intent(in), target :: value(..)
    character(len=*), intent(in), optional :: array
    type(attribute) :: new
    type(attribute), allocatable :: longer(:)
    integer :: at

    call put(new%name, c_text(name))
    call put(new%array, "")
    if (present(array)) call put(new%array, c_text(array))
    new%type = type
    new%count = count
    if (count > 0) then
      allocate(new%bytes(count * width))
      call copy(c_funloc(from_packed), value, new%bytes)
    end if

    if (.not. allocated(layout%attributes)) allocate(layout%attributes(0))
    do at = 1, size(layout%attributes)
      if (layout%attributes(at)%name == new%name .and. layout%attributes(at)%array == new%array) exit
    end do
    if (at > size(layout%attributes)) then
      allocate(longer(at))
      longer(:at - 1) = layout%attributes
      call move_alloc(longer, layout%attributes)
    end if
    layout%attributes(at) = new
  end subroutine

  subroutine set_text(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name, value
    character(len=*), intent(in), optional :: array
    call set(layout, name, UTF8, transfer(c_text(value), [0_c_int8_t]), len_trim(value) + 1, 1, array)
  end subroutine

  subroutine set_int32(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int32_t), intent(in) :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, INT32, value, size(value), 4, array)
  end subroutine

  subroutine set_int64(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(in) :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, INT64, value, size(value), 8, array)
  end subroutine

  subroutine set_float32(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_float), intent(in) :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, FLOAT32, value, size(value), 4, array)
  end subroutine

  subroutine set_float64(layout, name, value, array)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_double), intent(in) :: value(..)
    character(len=*), intent(in), optional :: array
    call set(layout, name, FLOAT64, value, size(value), 8, array)
  end subroutine

  recursive subroutine add(layout, name, type, data, is_dense, lower, upper, shape, start, halo, &
      halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer, intent(in) :: type
    type(*), target :: data(..)
    logical, intent(in) :: is_dense
    ! The bounds of `data`. Here gfortran would take a last one of -1 for an assumed size.
    integer(c_int64_t), intent(in) :: lower(:), upper(:)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    type(variable) :: new
    integer :: axis
    integer, target :: axes

    axes = min(rank(data), MAX_AXES)
    call put(new%name, c_text(name))
    new%array = sheaf_array(type=type, axes=rank(data), replicated=merge(0, 1, present(shape)))
    if (all(upper >= lower)) new%array%data = c_loc(data)
    if (.not. is_dense) call refuse(new, "is not contiguous; give all of it, and its halo")
    if (present(shape) .neqv. present(start)) call refuse(new, "needs both shape and start")
    call take(halo, "halo", 0, new%array%before)
    new%array%after = new%array%before
    call take(halo_after, "halo_after", 0, new%array%after)
    new%array%count(:axes) = max(upper(:axes) - lower(:axes) + 1, 0_c_int64_t)
    new%array%count = new%array%count - new%array%before - new%array%after
    if (any(new%array%count < 0)) call refuse(new, "is smaller than its halo")
    new%array%shape = new%array%count
    call take(shape, "shape", 0, new%array%shape)
    call take(start, "start", 1, new%array%start)
    if (layout%c_order) call reverse(new%array)
    if (present(dimensions)) call name_axes()
    if (.not. allocated(new%refusal)) then
      new%mark = c_memory_mark(new%array)
      new%is_on_stack = c_is_on_stack(new%array%data) /= 0
    end if
    new%stack_end = address(c_loc(axes))
    call enter(layout, new)

  contains

    ! Stores a list, if it is given, counted from 0 where the caller counts from `least`.
    subroutine take(given, what, least, list)
      integer, intent(in), optional :: given(:)
      character(len=*), intent(in) :: what
      integer, intent(in) :: least
      integer(c_int64_t), intent(inout) :: list(:)
      if (.not. present(given)) return
      if (size(given) /= rank(data)) then
        call refuse(new, "needs one entry in " // what // " for each axis")
      else if (any(given < least)) then
        call refuse(new, "has an entry in " // what // " below " // achar(iachar("0") + least))
      else
        list(:axes) = given(:axes) - least
      end if
    end subroutine

    subroutine name_axes()
      if (size(dimensions) /= axes) then
        call refuse(new, "needs one entry in dimensions for each axis")
        return
      end if
      allocate(new%dimensions(axes))
      do axis = 1, axes
        call put(new%dimensions(merge(axes + 1 - axis, axis, layout%c_order))%text, &
          c_text(dimensions(axis)))
      end do
    end subroutine

    subroutine reverse(array)
      type(sheaf_array), intent(inout) :: array
      array%order = ORDER_C
      array%shape(:axes) = array%shape(axes:1:-1)
      array%start(:axes) = array%start(axes:1:-1)
      array%count(:axes) = array%count(axes:1:-1)
      array%before(:axes) = array%before(axes:1:-1)
      array%after(:axes) = array%after(axes:1:-1)
    end subroutine
  end subroutine

  recursive subroutine add_unallocated(layout, name)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    type(variable) :: new
    call put(new%name, c_text(name))
    new%array = sheaf_array(type=INT32, axes=1, replicated=1)
    call refuse(new, "is not allocated")
    call enter(layout, new)
  end subroutine

  ! Without bind(c), gfortran takes a component such as cells%t for contiguous. It does so
  ! too unless the caller knows the type of `data`.
  logical(c_bool) function has_no_gaps(data) bind(c, name="")
    type(*), intent(in) :: data(..)
    has_no_gaps = is_contiguous(data)
  end function

  ! Whether an array has no gaps. The caller knows its type, and has asked for the rest.
  !
  ! gfortran gives a component of polymorphic cells the stride of their declared type, which may show no
  ! gaps. But it leaves their type in the descriptor, and that shows here, where none is declared.
  logical function is_plain(data, contiguity, as_declared)
    type(*), intent(in) :: data(..)
    integer(c_int), intent(in) :: contiguity
    integer(c_int64_t), intent(in) :: as_declared
    is_plain = description(data) == as_declared .and. contiguity /= 0
  end function

  ! The word of a C descriptor that follows the address and a cell's length. gfortran has the type there.
  recursive integer(c_int64_t) function description(data) bind(c, name="")
    type(*), intent(in) :: data(..)
    integer(c_int64_t) :: words(3)
    call copy_descriptor(words, data, c_sizeof(words))
    description = words(3)
  end function

  ! In these procedures `data` is a pointer, because for any other argument the compiler may pass a
  ! copy, which would not outlive the call. It also refuses an expression, and what is no TARGET.
  ! ASYNCHRONOUS makes it refuse a vector subscript.

  recursive subroutine add_int32(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int32_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, INT32, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine

  recursive subroutine add_int64(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    integer(c_int64_t), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, INT64, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine

  recursive subroutine add_float32(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_float), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, FLOAT32, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine

  recursive subroutine add_float64(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    real(c_double), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, FLOAT64, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine

  recursive subroutine add_complex64(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    complex(c_float_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, COMPLEX64, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine

  recursive subroutine add_complex128(layout, name, data, shape, start, halo, halo_after, dimensions)
    class(sheaf_layout), intent(inout) :: layout
    character(len=*), intent(in) :: name
    complex(c_double_complex), intent(in), pointer, asynchronous :: data(..)
    integer, intent(in), optional, dimension(:) :: shape, start, halo, halo_after
    character(len=*), intent(in), optional :: dimensions(:)
    logical :: is_dense
    if (.not. associated(data)) then
      call add_unallocated(layout, name)
    else
      is_dense = rank(data) == 0 .or. size(data, kind=c_size_t) == 0
      if (.not. is_dense) is_dense = is_plain(data, c_is_contiguous(data), description(data))
      call add(layout, name, COMPLEX128, data, is_dense, lbound(data, kind=c_int64_t), &
        ubound(data, kind=c_int64_t), shape, start, halo, halo_after, dimensions)
    end if
  end subroutine
end module
