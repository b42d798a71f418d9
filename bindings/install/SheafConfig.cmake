# Gives the target Sheaf::Sheaf and, if the module was installed, Sheaf::Fortran.
get_filename_component(_sheaf_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)

if(NOT TARGET Sheaf::Sheaf)
  add_library(Sheaf::Sheaf SHARED IMPORTED)
  set_target_properties(Sheaf::Sheaf PROPERTIES
    IMPORTED_LOCATION "${_sheaf_prefix}/lib/libsheaf.so.0"
    IMPORTED_SONAME libsheaf.so.0
    INTERFACE_INCLUDE_DIRECTORIES "${_sheaf_prefix}/include")
endif()

if(NOT TARGET Sheaf::Fortran AND EXISTS "${_sheaf_prefix}/lib/libsheaf_fortran.a")
  add_library(Sheaf::Fortran STATIC IMPORTED)
  set_target_properties(Sheaf::Fortran PROPERTIES
    IMPORTED_LOCATION "${_sheaf_prefix}/lib/libsheaf_fortran.a"
    INTERFACE_INCLUDE_DIRECTORIES "${_sheaf_prefix}/include/sheaf"
    INTERFACE_LINK_LIBRARIES Sheaf::Sheaf)
endif()

if(Sheaf_FIND_REQUIRED_Fortran AND NOT TARGET Sheaf::Fortran)
  set(Sheaf_FOUND FALSE)
  set(Sheaf_NOT_FOUND_MESSAGE "Sheaf was installed without its Fortran module")
endif()
unset(_sheaf_prefix)
