# Texts, truths and small floats

A Fortran restart has a logical mask, a date as text and small integers. A network's weights are `bfloat16`. All were refused.

## A text is characters along one more axis

| option | why not |
| --- | --- |
| a type that has its length, as numpy's `S10` | `sheaf_array` has no member for it, and must keep its size. netCDF has no such type either |
| **`SHEAF_CHAR` of one byte, with the length as the fastest axis** | chosen. Blocks, halos, maps and export need no change. Fortran and Python add the axis, and hide it again |

A list of four texts has no order, but `char[4][10]` and `char(10, 4)` differ, and Fortran could not have loaded Python's list. So both store such a list in C order.

xarray joins arrays of `S1` along their last axis by default. It would do that to texts of one letter, which are joined already, so the engine turns it off.

## A logical is one byte

To store a default `logical` as `int32` would need no copy. But compilers differ in the bits of `.true.`, and other languages would see numbers.
So it is converted, through a copy of a quarter of its size, even when it is lent.

## Without `ml_dtypes`

numpy has no `bfloat16` or floats of 8 bits. To fail would keep a reader from the checkpoint's other arrays, and plain `uint16` would pass for numbers, and be saved again
as another type. So such an array is records of one field that is named for the type.

## What is stored

The types have the codes 13 to 18. Only a list that has one is version 2, so earlier builds still read every other checkpoint, and ask for an upgrade for these.
