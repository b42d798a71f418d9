/* Who has made a call. A profiler that takes over the same function hides that from the return address. */
#include "shim.h"

#include <link.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unwind.h>

struct walk {
    void *caller;
    bool (*is_wanted)(void *place);
    /* Null until the walk has left this library's own frames. */
    void *last_object;
    void *found;
};

static _Unwind_Reason_Code visit(struct _Unwind_Context *frame, void *state) {
    struct walk *walk = state;
    void *place = (void *)_Unwind_GetIP(frame);
    if (!walk->last_object && place != walk->caller) return _URC_NO_REASON;
    Dl_info object;
    if (!dladdr(place, &object) || object.dli_fbase == walk->last_object) return _URC_NO_REASON;
    walk->last_object = object.dli_fbase;
    if (place == walk->caller || !walk->is_wanted(place)) return _URC_NO_REASON;
    walk->found = place;
    return _URC_END_OF_STACK;
}

/* Unlike backtrace(), the unwinder needs no memory. */
void *find_caller(void *caller, bool is_wanted(void *place)) {
    /* A caller that has no tables for unwinding must still be found. */
    if (is_wanted(caller)) return caller;
    struct walk walk = {caller, is_wanted, NULL, NULL};
    _Unwind_Backtrace(visit, &walk);
    return walk.found;
}

static struct link_map *object_at(const void *place) {
    struct link_map *object;
    return dladdr1(place, &(Dl_info){0}, (void **)&object, RTLD_DL_LINKMAP) ? object : NULL;
}

bool is_same_object(const void *place, const void *other) {
    return object_at(place) == object_at(other);
}

bool may_be_profiler(void *place) {
    struct link_map *object = object_at(place);
    /* The list begins with the program itself. */
    for (struct link_map *it = object_at(may_be_profiler); it && it->l_prev; it = it->l_prev)
        if (it->l_prev == object) return object->l_prev;
    return false;
}

/* The linker marks the ends of this library's code. */
extern const char __ehdr_start[] __attribute__((visibility("hidden")));
extern const char __etext[] __attribute__((visibility("hidden")));

static bool is_own_code(uintptr_t place) {
    return place >= (uintptr_t)__ehdr_start && place < (uintptr_t)__etext;
}

/* The code of the libraries that were loaded before this one. To ask the loader in each call would take its lock. */
static struct { uintptr_t start, length; } profilers[64];
static size_t profiler_count;

static int note_profiler(struct dl_phdr_info *object, size_t size __attribute__((unused)), void *is_past_program) {
    for (const ElfW(Phdr) *segment = object->dlpi_phdr; segment < object->dlpi_phdr + object->dlpi_phnum; segment++) {
        if (segment->p_type != PT_LOAD || !(segment->p_flags & PF_X)) continue;
        uintptr_t start = object->dlpi_addr + segment->p_vaddr;
        if (is_own_code(start) || profiler_count == sizeof profilers / sizeof *profilers) return true;
        if (*(bool *)is_past_program) profilers[profiler_count++] = (__typeof__(*profilers)){start, segment->p_memsz};
    }
    *(bool *)is_past_program = true;
    return false;
}

__attribute__((constructor)) static void note_profilers(void) {
    dl_iterate_phdr(note_profiler, &(bool){false});
}

static bool is_profilers_code(uintptr_t place) {
    for (size_t i = 0; i < profiler_count; i++)
        if (place - profilers[i].start < profilers[i].length) return true;
    return false;
}

struct passage {
    bool is_in_profiler, is_own;
};

static _Unwind_Reason_Code pass_profilers(struct _Unwind_Context *frame, void *state) {
    struct passage *passage = state;
    bool is_profilers = is_profilers_code(_Unwind_GetIP(frame));
    passage->is_in_profiler |= is_profilers;
    if (is_profilers || !passage->is_in_profiler) return _URC_NO_REASON;
    passage->is_own = is_own_code(_Unwind_GetIP(frame));
    return _URC_END_OF_STACK;
}

bool is_own_call(const void *caller) {
    if (!is_profilers_code((uintptr_t)caller)) return is_own_code((uintptr_t)caller);
    struct passage passage = {false, false};
    _Unwind_Backtrace(pass_profilers, &passage);
    return passage.is_own;
}

/* Where `name` is in a program or library that has this `image`, by its table of this `kind`, or zero. */
static uintptr_t find_in_symbols(const char *image, size_t size, ElfW(Word) kind, const char *name) {
    const ElfW(Ehdr) *header = (const void *)image;
    if (header->e_shoff + header->e_shnum * sizeof(ElfW(Shdr)) > size) return 0;
    const ElfW(Shdr) *sections = (const void *)(image + header->e_shoff);
    for (const ElfW(Shdr) *table = sections; table < sections + header->e_shnum; table++) {
        if (table->sh_type != kind) continue;
        const ElfW(Sym) *symbols = (const void *)(image + table->sh_offset);
        const char *names = image + sections[table->sh_link].sh_offset;
        for (size_t i = 0; i < table->sh_size / sizeof *symbols; i++)
            if (symbols[i].st_shndx != SHN_UNDEF && strcmp(names + symbols[i].st_name, name) == 0)
                return symbols[i].st_value;
    }
    return 0;
}

static void *find_in_file(const char *path, const struct link_map *loaded, ElfW(Word) kind, const char *name) {
    /* Within a creation by netCDF, this library's fopen would ask the store about the path.
     * There is no next one if the C library was loaded first, and then the name is that library's. */
    FILE *file = (NEXT(fopen) ?: fopen)(path, "re");
    if (!file) return NULL;
    struct stat found;
    char *image = MAP_FAILED;
    if (fstat(fileno(file), &found) == 0)
        image = mmap(NULL, found.st_size, PROT_READ, MAP_PRIVATE, fileno(file), 0);
    fclose(file);
    if (image == MAP_FAILED) return NULL;
    uintptr_t place = find_in_symbols(image, found.st_size, kind, name);
    munmap(image, found.st_size);
    return place ? (void *)(loaded->l_addr + place) : NULL;
}

void *find_in_program(const char *name) {
    struct link_map *loaded;
    if (dlinfo(dlopen(NULL, RTLD_LAZY), RTLD_DI_LINKMAP, &loaded) != 0) return NULL;
    return find_in_file("/proc/self/exe", loaded, SHT_SYMTAB, name);
}

void *find_in_object(const void *place, const char *name) {
    struct link_map *object = object_at(place);
    if (!object) return NULL;
    void *exported = dlsym(RTLD_DEFAULT, name);
    if (!exported) dlerror();
    if (exported && object_at(exported) == object) return exported;
    /* The list begins with the program. Of a library's symbols, is_within sees only those that it exports. */
    return object->l_prev ? find_in_file(object->l_name, object, SHT_DYNSYM, name) : find_in_program(name);
}

struct search {
    const struct function *wanted;
    size_t count;
    bool is_found;
};

static _Unwind_Reason_Code compare(struct _Unwind_Context *frame, void *state) {
    struct search *search = state;
    void *start = (void *)_Unwind_GetRegionStart(frame);
    Dl_info found;
    if (!start || !dladdr(start, &found)) return _URC_NO_REASON;
    for (const struct function *it = search->wanted; it < search->wanted + search->count; it++)
        search->is_found |= start == it->in_program || (found.dli_sname && strcmp(found.dli_sname, it->name) == 0);
    return search->is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
}

void *address_in_program(struct function *function) {
    if (!function->is_looked_up) {
        function->in_program = find_in_program(function->name);
        function->is_looked_up = true;
    }
    return function->in_program;
}

bool is_within_any(struct function *functions, size_t count) {
    for (size_t i = 0; i < count; i++) address_in_program(&functions[i]);
    struct search search = {functions, count, false};
    _Unwind_Backtrace(compare, &search);
    return search.is_found;
}

bool is_within(struct function *function) {
    return is_within_any(function, 1);
}

bool is_in_library(void *place, const char *name) {
    Dl_info found;
    if (!dladdr(place, &found) || !found.dli_fname) return false;
    const char *slash = strrchr(found.dli_fname, '/');
    return slash && strncmp(slash + 1, name, strlen(name)) == 0;
}

bool is_hdf5(void *caller) {
    return is_in_library(caller, "libhdf5");
}

bool contains_hdf5(void *place) {
    /* This library has the setting's name too, and is on the stack during MPI_Finalize. */
    if (is_same_object(place, contains_hdf5)) return false;
    return is_hdf5(place) || is_linked_with(place, "HDF5_MPI_OPT_TYPES");
}
