/* What a file in Sheaf cannot do: nonblocking and split access, and the shared pointer. */
#include "shim.h"

#define REFUSE(name, parameters, arguments)                                                       \
    TAKE_OVER(name, parameters, arguments, refuse("MPI_File_" #name))

#define BEGIN(name, Count, Buffer)                                                                \
    REFUSE(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type),                \
           (handle, buffer, count, type))
#define BEGIN_AT(name, Count, Buffer)                                                             \
    REFUSE(name, (MPI_File handle, MPI_Offset at, Buffer buffer, Count count, MPI_Datatype type), \
           (handle, at, buffer, count, type))
#define END(name, Buffer)                                                                         \
    REFUSE(name, (MPI_File handle, Buffer buffer, MPI_Status *status), (handle, buffer, status))
#define WHOLE(name, Count, Buffer, Result)                                                        \
    REFUSE(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type, Result *result), \
           (handle, buffer, count, type, result))
#define WHOLE_AT(name, Count, Buffer)                                                             \
    REFUSE(name,                                                                                  \
           (MPI_File handle, MPI_Offset at, Buffer buffer, Count count, MPI_Datatype type,        \
            MPI_Request *request),                                                                \
           (handle, at, buffer, count, type, request))

#define REFUSE_TO(verb, Buffer)                                                                   \
    COUNTED(WHOLE, i##verb, Buffer, MPI_Request)                                                  \
    COUNTED(WHOLE, i##verb##_all, Buffer, MPI_Request)                                            \
    COUNTED(WHOLE, i##verb##_shared, Buffer, MPI_Request)                                         \
    COUNTED(WHOLE_AT, i##verb##_at, Buffer)                                                       \
    COUNTED(WHOLE_AT, i##verb##_at_all, Buffer)                                                   \
    COUNTED(WHOLE, verb##_shared, Buffer, MPI_Status)                                             \
    COUNTED(WHOLE, verb##_ordered, Buffer, MPI_Status)                                            \
    COUNTED(BEGIN, verb##_all_begin, Buffer)                                                      \
    COUNTED(BEGIN, verb##_ordered_begin, Buffer)                                                  \
    COUNTED(BEGIN_AT, verb##_at_all_begin, Buffer)                                                \
    END(verb##_all_end, Buffer)                                                                   \
    END(verb##_ordered_end, Buffer)                                                               \
    END(verb##_at_all_end, Buffer)

REFUSE_TO(read, void *)
REFUSE_TO(write, const void *)
REFUSE(seek_shared, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence))
REFUSE(get_position_shared, (MPI_File handle, MPI_Offset *offset), (handle, offset))
