/* The numbers in each predefined type, and their sizes in external32. */
#include "shim.h"

#include <float.h>

static struct number plain(int size) {
    return (struct number){size <= 16 ? PLAIN : UNKNOWN_ENCODING, size, size};
}

/* In external32 it is IEEE's format of 128 bits. */
static struct number long_double(void) {
    bool fits = sizeof(long double) == 16;
    enum encoding encoding = fits && LDBL_MANT_DIG == 113  ? PLAIN
                             : fits && LDBL_MANT_DIG == 64 ? X87
                                                           : UNKNOWN_ENCODING;
    return (struct number){encoding, sizeof(long double), 16};
}

static bool is_among(MPI_Datatype type, const MPI_Datatype *list, size_t count) {
    while (count--)
        if (list[count] == type) return true;
    return false;
}

#define IS(...)                                                                                    \
    is_among(type, (MPI_Datatype[]){__VA_ARGS__},                                                  \
             sizeof((MPI_Datatype[]){__VA_ARGS__}) / sizeof(MPI_Datatype))

/* Fortran has both a long double and a wider real of the same size. Only the precision tells. */
static struct number fortran_real(MPI_Datatype type, int size) {
    int precision_and_range[2];
    MPI_Aint no_address;
    MPI_Datatype no_type;
    PMPI_Type_get_contents(type, 2, 0, 0, precision_and_range, &no_address, &no_type);
    bool is_long_double = size > 8 && precision_and_range[0] <= LDBL_DIG;
    return is_long_double ? long_double() : plain(size);
}

static bool has_two_alike(MPI_Datatype type) {
#ifdef MPI_COMPLEX32
    if (IS(MPI_COMPLEX32)) return true;
#endif
    return IS(MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX, MPI_C_LONG_DOUBLE_COMPLEX, MPI_C_COMPLEX,
              MPI_CXX_FLOAT_COMPLEX, MPI_CXX_DOUBLE_COMPLEX, MPI_CXX_LONG_DOUBLE_COMPLEX,
              MPI_COMPLEX, MPI_DOUBLE_COMPLEX, MPI_COMPLEX8, MPI_COMPLEX16, MPI_2INT, MPI_2INTEGER,
              MPI_2REAL, MPI_2DOUBLE_PRECISION);
}

static struct number first_number(MPI_Datatype type, int size) {
    if (IS(MPI_LONG, MPI_LONG_INT)) return (struct number){SIGNED, size, 4};
    if (IS(MPI_UNSIGNED_LONG)) return (struct number){PLAIN, size, 4};
    if (IS(MPI_WCHAR)) return (struct number){PLAIN, size, 2};
    bool is_long_double = IS(MPI_LONG_DOUBLE, MPI_LONG_DOUBLE_INT, MPI_C_LONG_DOUBLE_COMPLEX,
                             MPI_CXX_LONG_DOUBLE_COMPLEX);
    return is_long_double ? long_double() : plain(size);
}

void describe_fields(MPI_Datatype type, int combiner, int size, struct number fields[2]) {
    if (combiner == MPI_COMBINER_F90_REAL) {
        fields[0] = fortran_real(type, size);
    } else if (combiner == MPI_COMBINER_F90_COMPLEX) {
        fields[0] = fields[1] = fortran_real(type, size / 2);
    } else if (has_two_alike(type)) {
        fields[0] = fields[1] = first_number(type, size / 2);
    } else if (IS(MPI_SHORT_INT, MPI_LONG_INT, MPI_FLOAT_INT, MPI_DOUBLE_INT, MPI_LONG_DOUBLE_INT)) {
        fields[0] = first_number(type, size - sizeof(int));
        fields[1] = plain(sizeof(int));
    } else {
        fields[0] = first_number(type, size);
    }
}
