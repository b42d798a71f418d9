/* A static PnetCDF's close cannot be taken over. Its warning is the only sign that it drops a write.
 *
 * The program may have a library with a printf of its own, and C cannot pass a variable list of arguments on.
 * So each function here saves the registers that hold those, has the format looked at, and jumps to the next. */
#include "shim.h"

#include <stdarg.h>
#include <stdio.h>
#include <string.h>

static void look_for_dropped_writes(const char *format) {
    static const char warning[] = "PnetCDF warning: %d nonblocking put requests still pending";
    if (format && strncmp(format, warning, sizeof warning - 1) == 0) is_pnetcdf_dropping_requests = true;
}

#if defined __x86_64__ || defined __aarch64__

int __printf_chk(int level, const char *format, ...);

__attribute__((visibility("hidden"))) void *before_printf(const char *format) {
    look_for_dropped_writes(format);
    return NEXT(printf);
}

__attribute__((visibility("hidden"))) void *before___printf_chk(int level __attribute__((unused)), const char *format) {
    look_for_dropped_writes(format);
    return NEXT(__printf_chk);
}

#ifdef __x86_64__
#define JUMP_TO_RESULT_OF(look)                                                                    \
    "endbr64\n"                                                                                    \
    ".irp it, rdi, rsi, rdx, rcx, r8, r9, rax; push %\\it; .cfi_adjust_cfa_offset 8; .endr\n"      \
    "sub $128, %rsp; .cfi_adjust_cfa_offset 128\n"                                                 \
    ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups %xmm\\it, 16 * \\it(%rsp); .endr\n"                   \
    "call " look "; mov %rax, %r11\n"                                                              \
    ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; movups 16 * \\it(%rsp), %xmm\\it; .endr\n"                   \
    "add $128, %rsp; .cfi_adjust_cfa_offset -128\n"                                                \
    ".irp it, rax, r9, r8, rcx, rdx, rsi, rdi; pop %\\it; .cfi_adjust_cfa_offset -8; .endr\n"      \
    "jmp *%r11\n"
#else
/* The hint is `bti c`, which older assemblers lack. */
#define JUMP_TO_RESULT_OF(look)                                                                    \
    "hint 34\n"                                                                                    \
    "stp x29, x30, [sp, -208]!; .cfi_def_cfa_offset 208; .cfi_offset 29, -208; .cfi_offset 30, -200\n" \
    "mov x29, sp\n"                                                                                \
    ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; str x\\it, [sp, 16 + 8 * \\it]; str q\\it, [sp, 80 + 16 * \\it]; .endr\n" \
    "bl " look "; mov x16, x0\n"                                                                   \
    ".irp it, 0, 1, 2, 3, 4, 5, 6, 7; ldr x\\it, [sp, 16 + 8 * \\it]; ldr q\\it, [sp, 80 + 16 * \\it]; .endr\n" \
    "ldp x29, x30, [sp], 208; .cfi_def_cfa_offset 0; .cfi_restore 29; .cfi_restore 30\n"           \
    "br x16\n"
#endif

#define PRINT(function)                                                                            \
    __asm__(".pushsection .text; .p2align 4; .globl " #function "; .type " #function ", %function\n" \
            #function ": .cfi_startproc\n" JUMP_TO_RESULT_OF("before_" #function)                  \
            ".cfi_endproc; .size " #function ", . - " #function "; .popsection");

PRINT(printf)
PRINT(__printf_chk)

#else

/* On any other processor the call goes straight to glibc. */
int __vprintf_chk(int level, const char *format, va_list values);

#define PRINT(function, parameters, call)                                                          \
    int seen_##function parameters __asm__(#function);                                             \
    int seen_##function parameters {                                                               \
        look_for_dropped_writes(format);                                                           \
        va_list values;                                                                            \
        va_start(values, format);                                                                  \
        int length = call;                                                                         \
        va_end(values);                                                                            \
        return length;                                                                             \
    }

PRINT(printf, (const char *format, ...), __vprintf_chk(0, format, values))
PRINT(__printf_chk, (int level, const char *format, ...), __vprintf_chk(level, format, values))

#endif
