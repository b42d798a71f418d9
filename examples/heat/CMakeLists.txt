# cmake -S examples/heat -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(heat Fortran)

find_package(MPI REQUIRED)
find_package(Sheaf 0.1 REQUIRED COMPONENTS Fortran)

add_executable(heat heat.f90)
target_link_libraries(heat Sheaf::Fortran MPI::MPI_Fortran)
