# The import left out datasets and attributes in silence

**Showed.** A mask of h5py's `bool` was missing, with status 0. So were such attributes, and cells beyond the end of a dimension.

**Found by.** A tester, which was a language model.

**Cause.** The library passes over what it has no type for, and the import trusted its counts.

**Fix.** Each dataset and attribute that HDF5 lists is imported, is left out by `--without`, or is named in the error. A dataset's extent must be that of its dimensions. A virtual dataset is refused, since HDF5 gives fill values for a source that is missing.

**Test.** `interfaces/import_leaves_out_datasets_in_silence` and `import_drops_what_the_netcdf_library_passes_over`.

**Cost.** Such files need `--without`, and one with a virtual dataset needs `nccopy` first.
