# Installing as a site would

## The problem

`make install` left 340 MB, no MPI-IO layer and no SONAME. The Python package needed Rust and a checkout, lacked the command, and had a name that is taken on PyPI.

## Size

Stripped, with the layer for two MPIs. MB.

| | the command | the library | each layer | all |
| --- | ---: | ---: | ---: | ---: |
| 16 units of code generation | 42.4 | 22.6 | 26.8 | 118.6 |
| **one** | 29.9 | 16.6 | about 19.5 | 85.9 |

One unit also takes a third less processor time to build, but its longest crate is compiled by one core. So on many cores the build takes longer.

## The SONAME

| option | |
| --- | --- |
| set `libsheaf.so.0` in Cargo's build | a program that is linked against `target/release/libsheaf.so` would look for a file that Cargo does not make |
| set `libsheaf.so` there | one that names that library by its path, with no rpath, would stop working |
| `patchelf` | one more tool that an installer must have |
| a static archive of the library's own | one more pass of link-time optimisation in every build |
| **link it again from the layer's archive**, which has all of it | it needs only `cc`, and the bindings' tests run against the result |

## The wheel

maturin packs an extension or a program, and not both. An entry point that calls into the extension would not do, since `sheaf up` starts its own executable again.
So a small backend builds the command, and puts it in the wheel's data folder. Zig links both against glibc 2.28. The wheel has 21 MB, and ran the example in an empty environment.

## What was not tried

The Spack recipe concretizes with Spack 1.3's development version. It was not built, since Spack could not download its compiler wrapper. The vendored archive was built
in a namespace without a network, in the development profile. `pip install` was run on the checkout's root, and not on a URL.
