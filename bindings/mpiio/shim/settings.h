/* Where the shim meets src/settings.rs. */
#ifndef SHEAF_MPIIO_SETTINGS_H
#define SHEAF_MPIIO_SETTINGS_H

#include <stdbool.h>

void warn_of_ignored_settings(void);
/* SHEAF_LATENESS, or its default. */
double lateness_seconds(void);
/* SHEAF_EVERY_RANK. */
bool is_on_every_rank(void);
/* Whether SHEAF_LOG asks for warnings at most. */
bool is_summary_silenced(void);

#endif
