/* Knowing a function of a stripped program by the texts that it uses. HDF5's give their own names in their errors. */
#include "shim.h"

#include <link.h>
#include <string.h>
#include <unwind.h>

struct text {
    const char *place, *wanted;
};

static int has_text(struct dl_phdr_info *object, size_t size __attribute__((unused)), void *state) {
    const struct text *text = state;
    for (const ElfW(Phdr) *it = object->dlpi_phdr; it < object->dlpi_phdr + object->dlpi_phnum; it++) {
        uintptr_t offset = (uintptr_t)text->place - (object->dlpi_addr + it->p_vaddr);
        if (it->p_type == PT_LOAD && it->p_flags & PF_R && offset < it->p_filesz)
            return it->p_filesz - offset > strlen(text->wanted) && strcmp(text->place, text->wanted) == 0;
    }
    return false;
}

/* On x86-64, code takes a text's address by `lea` with its distance, or else by `mov` of the address itself. */
static bool uses_text(const uint8_t *code, size_t length, const char *wanted) {
    for (size_t at = 2; at + sizeof(int32_t) <= length; at++) {
        int32_t operand;
        memcpy(&operand, code + at, sizeof operand);
        bool is_lea = code[at - 2] == 0x8d && (code[at - 1] & 0xc7) == 0x05, is_mov = (code[at - 1] & 0xf8) == 0xb8;
        struct text text = {(const char *)((is_lea ? (intptr_t)code + at + sizeof operand : 0) + operand), wanted};
        if ((is_lea || is_mov) && dl_iterate_phdr(has_text, &text)) return true;
    }
    return false;
}

/* A function's entry in the tables for unwinding, as linkers make it for x86-64. */
struct unwinding_entry {
    uint32_t size, common, start, length;
};
const struct unwinding_entry *_Unwind_Find_FDE(void *place, void *bases[3]);

struct search {
    const char *name, *message;
    bool is_found;
};

static _Unwind_Reason_Code visit(struct _Unwind_Context *frame, void *state) {
    struct search *search = state;
    const uint8_t *code = (const uint8_t *)_Unwind_GetRegionStart(frame);
    void *bases[3];
    const struct unwinding_entry *entry = code ? _Unwind_Find_FDE((void *)code, bases) : NULL;
    if (!entry || (const uint8_t *)&entry->start + (int32_t)entry->start != code) return _URC_NO_REASON;
    /* This library has the texts too. */
    if (is_same_object(code, visit)) return _URC_NO_REASON;
    search->is_found = uses_text(code, entry->length, search->name) && uses_text(code, entry->length, search->message);
    return search->is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
}

bool is_within_nameless(const char *name, const char *message) {
    struct search search = {name, message, false};
    if (KNOWS_NAMELESS_FUNCTIONS) _Unwind_Backtrace(visit, &search);
    return search.is_found;
}
