/* Where the shim meets src/settings.rs. */
#ifndef SHEAF_MPIIO_SETTINGS_H
#define SHEAF_MPIIO_SETTINGS_H

#include <stdbool.h>
#include <stdint.h>

void warn_of_ignored_settings(void);
/* SHEAF_LATENESS, or its default. */
double lateness_seconds(void);
/* SHEAF_EVERY_RANK. */
bool is_on_every_rank(void);
/* Whether SHEAF_LOG asks for warnings at most. */
bool is_summary_silenced(void);
/* Comes once, before MPI_Init. A task of srun may run several MPI programs in turn. */
void count_program(void);
/* Comes once, after MPI_Init. If so, gives the name that all the program's ranks find, or zero. */
bool is_started_by_srun(uint32_t ranks, uint64_t *name);

#endif
