/* LD_PRELOAD: does what a C++ thread_local object of the main thread does, if its destructor calls H5close. */
int H5close(void), __cxa_thread_atexit_impl(void destructor(void *), void *object, void *library);
extern void *__dso_handle;

static void destroy(void *object __attribute__((unused))) {
    H5close();
}

__attribute__((constructor)) static void construct(void) {
    __cxa_thread_atexit_impl(destroy, 0, &__dso_handle);
}
