/* Who has made a call. A profiler that takes over the same function hides that from the return address. */
#include "shim.h"

#include <link.h>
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

static struct link_map *object_at(void *place) {
    struct link_map *object;
    return dladdr1(place, &(Dl_info){0}, (void **)&object, RTLD_DL_LINKMAP) ? object : NULL;
}

bool may_be_profiler(void *place) {
    struct link_map *object = object_at(place);
    /* The list begins with the program itself. */
    for (struct link_map *it = object_at(may_be_profiler); it && it->l_prev; it = it->l_prev)
        if (it->l_prev == object) return object->l_prev;
    return false;
}
