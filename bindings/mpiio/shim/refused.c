/* What a file in Sheaf does not have: the shared pointer. */
#include "shim.h"

#define REFUSE(name, parameters, arguments)                                                       \
    TAKE_OVER(name, parameters, arguments, refuse("MPI_File_" #name))

#define BEGIN(name, Count, Buffer)                                                                \
    REFUSE(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type),                \
           (handle, buffer, count, type))
#define END(name, Buffer)                                                                         \
    REFUSE(name, (MPI_File handle, Buffer buffer, MPI_Status *status), (handle, buffer, status))
#define WHOLE(name, Count, Buffer, Result)                                                        \
    REFUSE(name, (MPI_File handle, Buffer buffer, Count count, MPI_Datatype type, Result *result), \
           (handle, buffer, count, type, result))

#define REFUSE_TO(verb, Buffer)                                                                   \
    COUNTED(WHOLE, i##verb##_shared, Buffer, MPI_Request)                                         \
    COUNTED(WHOLE, verb##_shared, Buffer, MPI_Status)                                             \
    COUNTED(WHOLE, verb##_ordered, Buffer, MPI_Status)                                            \
    COUNTED(BEGIN, verb##_ordered_begin, Buffer)                                                  \
    END(verb##_ordered_end, Buffer)

REFUSE_TO(read, void *)
REFUSE_TO(write, const void *)
REFUSE(seek_shared, (MPI_File handle, MPI_Offset offset, int whence), (handle, offset, whence))
REFUSE(get_position_shared, (MPI_File handle, MPI_Offset *offset), (handle, offset))
