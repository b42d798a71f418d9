// Saves and restarts the same named 3D float64 arrays, with halos, through Sheaf and its peers.
//
//   mpirun -n 32 peers sheaf|adios|hdf5|pnetcdf|plain DIR [key=value ...] [+LibraryParameter=value ...]
//
// Keys: label, cases (large,small,tiny,smooth), saves, loads (0 to 2), memory (1 measures it), and those of each library
// below. Each case makes `saves` checkpoints, restarts on the same grid, and restarts on 24 ranks with other cuts.
// A restart uses a new instance of the library and a cold cache, and checks every byte, halos included.
// A save is durable when the clock stops. Times are from the last rank's entry to the last rank's return.
#include <adios2.h>
#include <fcntl.h>
#include <malloc.h>
#include <pnetcdf.h>
#include <sheaf_mpi.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

#ifndef WITHOUT_HDF5
#include <hdf5.h>
#endif

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

namespace fs = std::filesystem;
using std::string, std::vector;
using Triple = std::array<size_t, 3>; // z, y, x

#define MUST(ok) ((ok) ? (void)0 : fail(__LINE__, #ok))
static void fail(int line, const char *what) {
    fprintf(stderr, "line %d: %s failed (%s) %s\n", line, what, strerror(errno), sheaf_last_error());
    MPI_Abort(MPI_COMM_WORLD, 1);
}
static std::map<string, string> options, parameters;
static long option(const char *key, long usual) { return options.count(key) ? stol(options[key]) : usual; }
template <class T> static std::array<T, 3> as(Triple t) { return {T(t[0]), T(t[1]), T(t[2])}; }
static size_t cells(Triple t) { return t[0] * t[1] * t[2]; }
static double now(clockid_t clock = CLOCK_MONOTONIC) {
    timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}
// A barrier that sleeps, so that the driver's own waiting takes little processor time from anyone.
static void meet(MPI_Comm comm) {
    MPI_Request request;
    MPI_Ibarrier(comm, &request);
    for (int done, tries = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done; tries++) usleep(std::min(tries, 1000));
}

// ---- The arrays ----

const Triple HALO = {1, 2, 2};
struct Case { size_t variables; Triple shape, grid, other_grid; bool smooth; };
const std::map<string, Case> CASES = {
    {"large", {16, {16, 163, 12001}, {2, 4, 4}, {1, 8, 3}, false}}, // 4.0 GB, rows of 4.3 to 60 KB
    {"smooth", {16, {16, 163, 12001}, {2, 4, 4}, {1, 8, 3}, true}},
    {"small", {400, {4, 15, 521}, {4, 8, 1}, {2, 12, 1}, false}},   // 100 MB, rows of 4.2 KB
    {"tiny", {400, {8, 39, 100}, {2, 4, 4}, {1, 8, 3}, false}},     // 100 MB, rows of 32 to 500 bytes
};
struct Block {
    string name;
    Triple start, count, extent; // extent includes the halo
    double *data;
    double *at(size_t z, size_t y, size_t x) const { // by global index
        return data + ((z - start[0] + HALO[0]) * extent[1] + y - start[1] + HALO[1]) * extent[2] + x - start[2] + HALO[2];
    }
};
// Widths differ 14-fold and rotate from one variable to the next. Heights, and so ranks' totals, differ by up to half.
static Block block_of(const Case &c, Triple grid, size_t rank, size_t variable) {
    const size_t weights[3][4] = {{1, 1, 1, 1}, {8, 11, 9, 12}, {2, 5, 10, 28}};
    Block b{"v" + std::to_string(1000 + variable)};
    for (int axis = 2; axis >= 0; rank /= grid[axis--]) {
        vector<size_t> sums{0};
        for (size_t i = 0; i < grid[axis]; i++) sums.push_back(sums[i] + weights[axis][(i + (axis == 2) * variable) % 4]);
        b.start[axis] = c.shape[axis] * sums[rank % grid[axis]] / sums.back();
        b.count[axis] = c.shape[axis] * sums[rank % grid[axis] + 1] / sums.back() - b.start[axis];
        b.extent[axis] = b.count[axis] + 2 * HALO[axis];
    }
    return b;
}
// What a row should hold: random mantissas, or waves with a little noise that stand for temperature, wind, pressure and cloud.
static void make_row(const Case &c, size_t step, size_t v, size_t z, size_t y, size_t x, size_t n, double *row) {
    static vector<double> wave;
    for (size_t i = wave.size(); i < 1 << 15; i++) wave.push_back(sin(i / 611.) + .4 * sin(i / 97.) + .1 * sin(i / 13.));
    for (size_t end = x + n; x < end; x++) {
        uint64_t h = ((((step * 512 + v) * c.shape[0] + z) * c.shape[1] + y) * c.shape[2] + x) * 0x9e3779b97f4a7c15;
        double noise = int64_t((h ^ h >> 32) * 0xd6e8feb86659fd93) * 0x1p-63;
        if (!c.smooth) { *row++ = noise; continue; }
        double f = wave[x + 3 * y + 500 * v + 10 * step] * (1 + .3 * wave[9 * y + 40 * z]) + 1e-5 * noise;
        *row++ = v / 4 == 0 ? 280 - 3. * z + 15 * f : v / 4 == 1 ? 12 * f : v / 4 == 2 ? 1e5 - 4e3 * z + 900 * f : 1e-3 * std::max(0., f - .5);
    }
}

// ---- The libraries ----

struct Job { Case c; string dir; MPI_Comm comm; int rank, size; vector<Block> blocks; };
struct Library : Job {
    Library(const Job &job) : Job(job) {}
    virtual ~Library() {}
    virtual void move(int step, bool saving) = 0;
    string folder(int step) { return dir + "/" + std::to_string(step); } // made before the clock starts
};
static void sync_path(const string &path) {
    int fd = open(path.c_str(), O_RDONLY);
    MUST(fd >= 0 && !fsync(fd) && !close(fd));
}
// This rank's share of a folder and all that is in it, once every rank has come.
static vector<string> share_of(const Job &job, const string &folder) {
    meet(job.comm);
    vector<string> paths{folder}, mine;
    for (auto &entry : fs::recursive_directory_iterator(folder)) paths.push_back(entry.path());
    sort(paths.begin(), paths.end());
    for (size_t i = job.rank; i < paths.size(); i += job.size) mine.push_back(paths[i]);
    return mine;
}
// No peer promises that a closed file is durable. So the ranks sync all its files and directories, in parallel.
static void sync_all(const Job &job, const string &folder) { for (auto &path : share_of(job, folder)) sync_path(path); }
static void remove_all(const Job &job, const string &folder) {
    vector<string> mine = share_of(job, folder);
    meet(job.comm);
    for (auto &path : mine) unlink(path.c_str());
    if (meet(job.comm), !job.rank) fs::remove_all(folder);
}

// nodes=N has one machine pose as N nodes, each with an aggregator. The format comes from SHEAF_FORMAT.
struct Sheaf : Library {
    sheaf_job *job;
    vector<sheaf_array> layout;
    Sheaf(const Job &j) : Library(j) {
        setenv("SHEAF_STORE", dir.c_str(), 1);
        if (long nodes = option("nodes", 0)) setenv("SHEAF_NODE", ("n" + std::to_string(rank * nodes / size)).c_str(), 1);
        MUST(sheaf_join_comm(comm, &job) == SHEAF_OK);
        for (auto &b : blocks) {
            sheaf_array a{b.name.c_str(), b.data, SHEAF_FLOAT64, SHEAF_ORDER_C, 3};
            for (int i = 0; i < 3; i++)
                a.shape[i] = c.shape[i], a.start[i] = b.start[i], a.count[i] = b.count[i], a.halo_before[i] = a.halo_after[i] = HALO[i];
            layout.push_back(a);
        }
    }
    ~Sheaf() { sheaf_leave(job); }
    void move(int step, bool saving) override {
        uint64_t number = step;
        if (saving) MUST(sheaf_save(job, "model", number, layout.data(), layout.size()) == SHEAF_OK);
        else MUST(sheaf_load(job, "model", &number, layout.data(), layout.size()) == SHEAF_OK);
    }
};

// Parameters go to BP5. batch=N writes after every N variables, not only at the end. blosc=CODEC, level and shuffle compress.
// append=1 keeps one file open and adds a step for each checkpoint, none of which can then be removed.
struct Adios : Library {
    adios2::ADIOS adios{comm};
    adios2::IO io = adios.DeclareIO("model");
    adios2::Engine file;
    vector<double> packed;
    Adios(const Job &j) : Library(j) { io.SetEngine("BP5"), io.SetParameters(parameters); }
    ~Adios() { if (file) file.Close(); }
    static adios2::Dims dims(Triple t) { return {t.begin(), t.end()}; }
    // With both an operator and a memory selection, 2.11 crashes in a save and reads wrong bytes. So the halo is cut off here.
    void through_a_copy(adios2::Variable<double> v, const Block &b, bool saving) {
        packed.resize(std::max(packed.size(), cells(b.count)));
        if (!saving) file.Get(v, packed.data(), adios2::Mode::Sync);
        for (size_t i = 0, n = b.count[2]; i < b.count[0] * b.count[1]; i++) {
            double *row = b.at(b.start[0] + i / b.count[1], b.start[1] + i % b.count[1], b.start[2]);
            saving ? memcpy(&packed[i * n], row, 8 * n) : memcpy(row, &packed[i * n], 8 * n);
        }
        if (saving) file.Put(v, packed.data(), adios2::Mode::Sync);
    }
    void move(int step, bool saving) override {
        size_t done = 0, batch = option("batch", blocks.size()), append = option("append", 0), blosc = options.count("blosc");
        string where = append ? dir : folder(step);
        if (append && !saving) io.SetParameter("SelectSteps", std::to_string(step - 1));
        if (!file) file = io.Open(where + "/model.bp", saving ? adios2::Mode::Write : adios2::Mode::Read);
        file.BeginStep();
        for (auto &b : blocks) {
            auto v = io.InquireVariable<double>(b.name);
            if (!v && saving) {
                v = io.DefineVariable<double>(b.name, dims(c.shape), dims(b.start), dims(b.count));
                if (blosc) v.AddOperation("blosc", {{"compressor", options["blosc"]}, {"clevel", std::to_string(option("level", 1))},
                                                    {"doshuffle", options["shuffle"] == "bit" ? "BLOSC_BITSHUFFLE" : "BLOSC_SHUFFLE"}});
            }
            v.SetSelection({dims(b.start), dims(b.count)});
            if (blosc) through_a_copy(v, b, saving);
            else v.SetMemorySelection({dims(HALO), dims(b.extent)}), saving ? file.Put(v, b.data) : file.Get(v, b.data);
            if (saving && ++done % batch == 0 && done < blocks.size()) file.PerformDataWrite();
        }
        file.EndStep();
        if (!(append && saving)) file.Close(), file = {};
        if (saving) sync_all(*this, where);
    }
};

#ifdef WITHOUT_HDF5
struct Hdf5 : Library {
    using Library::Library;
    void move(int, bool) override { fail(__LINE__, "HDF5, which `set-up CHECKOUT quick` leaves out,"); }
};
#else
// The subfiling driver, which H5FD_SUBFILING_* tune. collective=0 makes the transfers independent.
struct Hdf5 : Library {
    using Library::Library;
    static hid_t space(Triple whole, Triple start, Triple count) {
        hid_t s = H5Screate_simple(3, as<hsize_t>(whole).data(), nullptr);
        MUST(H5Sselect_hyperslab(s, H5S_SELECT_SET, as<hsize_t>(start).data(), nullptr, as<hsize_t>(count).data(), nullptr) >= 0);
        return s;
    }
    void move(int step, bool saving) override {
        hid_t access = H5Pcreate(H5P_FILE_ACCESS), create = H5Pcreate(H5P_DATASET_CREATE), transfer = H5Pcreate(H5P_DATASET_XFER);
        MUST(H5Pset_mpi_params(access, comm, MPI_INFO_NULL) >= 0 && H5Pset_fapl_subfiling(access, nullptr) >= 0);
        H5Pset_libver_bounds(access, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST), H5Pset_meta_block_size(access, 1 << 20);
        H5Pset_all_coll_metadata_ops(access, true), H5Pset_fill_time(create, H5D_FILL_TIME_NEVER);
        H5Pset_dxpl_mpio(transfer, option("collective", 1) ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT);
        string path = folder(step) + "/model.h5";
        hid_t file = saving ? H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(path.c_str(), H5F_ACC_RDONLY, access);
        MUST(file >= 0);
        vector<hid_t> sets, held, stored;
        for (auto &b : blocks) {
            held.push_back(space(b.extent, HALO, b.count)), stored.push_back(space(c.shape, b.start, b.count));
            sets.push_back(saving ? H5Dcreate2(file, b.name.c_str(), H5T_NATIVE_DOUBLE, stored.back(), H5P_DEFAULT, create, H5P_DEFAULT)
                                  : H5Dopen2(file, b.name.c_str(), H5P_DEFAULT));
        }
        for (size_t i = 0; i < sets.size(); i++)
            MUST((saving ? H5Dwrite(sets[i], H5T_NATIVE_DOUBLE, held[i], stored[i], transfer, blocks[i].data)
                         : H5Dread(sets[i], H5T_NATIVE_DOUBLE, held[i], stored[i], transfer, blocks[i].data)) >= 0);
        for (size_t i = 0; i < sets.size(); i++) H5Dclose(sets[i]), H5Sclose(held[i]), H5Sclose(stored[i]);
        MUST(H5Fclose(file) >= 0);
        H5Pclose(access), H5Pclose(create), H5Pclose(transfer);
        if (saving) sync_all(*this, folder(step));
    }
};
#endif

// Parameters are hints. The nonblocking calls of batch=N variables are carried out together.
struct Pnetcdf : Library {
    using Library::Library;
    void move(int step, bool saving) override {
        MPI_Info hints;
        MPI_Info_create(&hints);
        for (auto &[key, value] : parameters) // restarts were faster without aggregation
            if (saving || key != "nc_num_aggrs_per_node") MPI_Info_set(hints, key.c_str(), value.c_str());
        string path = folder(step) + "/model.nc";
        int file, axes[3], id;
        if (saving) {
            MUST(!ncmpi_create(comm, path.c_str(), NC_64BIT_DATA, hints, &file));
            for (int i = 0; i < 3; i++) MUST(!ncmpi_def_dim(file, string(1, "zyx"[i]).c_str(), c.shape[i], &axes[i]));
            for (auto &b : blocks) MUST(!ncmpi_def_var(file, b.name.c_str(), NC_DOUBLE, 3, axes, &id));
            MUST(!ncmpi_enddef(file));
        } else MUST(!ncmpi_open(comm, path.c_str(), NC_NOWRITE, hints, &file));
        size_t done = 0, batch = option("batch", blocks.size());
        for (auto &b : blocks) {
            MPI_Datatype inner;
            MPI_Type_create_subarray(3, as<int>(b.extent).data(), as<int>(b.count).data(), as<int>(HALO).data(), MPI_ORDER_C, MPI_DOUBLE, &inner);
            MPI_Type_commit(&inner);
            auto start = as<MPI_Offset>(b.start), count = as<MPI_Offset>(b.count);
            MUST(!ncmpi_inq_varid(file, b.name.c_str(), &id));
            MUST(!(saving ? ncmpi_iput_vara(file, id, start.data(), count.data(), b.data, 1, inner, nullptr)
                          : ncmpi_iget_vara(file, id, start.data(), count.data(), b.data, 1, inner, nullptr)));
            if (++done % batch == 0 || done == blocks.size()) MUST(!ncmpi_wait_all(file, NC_REQ_ALL, nullptr, nullptr));
            MPI_Type_free(&inner);
        }
        MUST(!ncmpi_close(file) && !MPI_Info_free(&hints));
        if (saving) sync_all(*this, folder(step));
    }
};

// A file for each rank, with no names, checksums or commit. Rows go straight to pwritev, or with direct=1 through one
// buffer of 8 MiB and O_DIRECT. A restart knows the writers' grid. On another grid it uses the page cache, which is faster.
struct Plain : Library {
    static constexpr size_t ROOM = 8 << 20, PAGE = 4096;
    int direct = option("direct", 0) && size_t(size) == cells(c.grid) ? O_DIRECT : 0, fd;
    char *buffer = (char *)aligned_alloc(2 << 20, ROOM);
    vector<iovec> rows;     // that are yet to be moved
    vector<size_t> offsets; // and their places in the file
    Plain(const Job &j) : Library(j) { madvise(buffer, ROOM, MADV_HUGEPAGE); }
    ~Plain() { free(buffer); }
    void flush(bool saving) {
        if (rows.empty()) return;
        size_t end = offsets.back() + rows.back().iov_len, base = offsets[0] / PAGE * PAGE, whole = (end - base) / PAGE * PAGE;
        if (!direct) MUST((saving ? pwritev : preadv)(fd, rows.data(), rows.size(), offsets[0]) == ssize_t(end - offsets[0]));
        else if (saving) { // a last partial page stays in the buffer
            for (size_t i = 0; i < rows.size(); i++) memcpy(buffer + offsets[i] - base, rows[i].iov_base, rows[i].iov_len);
            MUST(write(fd, buffer, whole) == ssize_t(whole));
            memmove(buffer, buffer + whole, PAGE);
        } else {
            MUST(pread(fd, buffer, whole + PAGE, base) >= ssize_t(end - base));
            for (size_t i = 0; i < rows.size(); i++) memcpy(rows[i].iov_base, buffer + offsets[i] - base, rows[i].iov_len);
        }
        rows.clear(), offsets.clear();
    }
    void move(int step, bool saving) override {
        for (size_t writer = 0; writer < cells(c.grid); writer++) {
            if (size_t(size) == cells(c.grid) && writer != size_t(rank)) continue;
            MUST((fd = open((folder(step) + "/" + std::to_string(writer)).c_str(), direct | (saving ? O_WRONLY | O_CREAT : O_RDONLY), 0644)) >= 0);
            for (size_t v = 0, first = 0; v < blocks.size(); v++) {
                Block &b = blocks[v], w = block_of(c, c.grid, writer, v);
                Triple low, high;
                for (int i = 0; i < 3; i++)
                    low[i] = std::max(b.start[i], w.start[i]), high[i] = std::min(b.start[i] + b.count[i], w.start[i] + w.count[i]);
                for (size_t z = low[0]; z < high[0] && low[2] < high[2]; z++)
                    for (size_t y = low[1], length = 8 * (high[2] - low[2]); y < high[1]; y++) {
                        size_t offset = 8 * (first + ((z - w.start[0]) * w.count[1] + y - w.start[1]) * w.count[2] + low[2] - w.start[2]);
                        if (rows.size() && (direct ? offset + length + 2 * PAGE > offsets[0] + ROOM
                                                   : rows.size() == 1024 || offset != offsets.back() + rows.back().iov_len)) flush(saving);
                        rows.push_back({b.at(z, y, low[2]), length}), offsets.push_back(offset);
                    }
                first += cells(w.count);
            }
            flush(saving);
            if (saving) MUST((!direct || write(fd, buffer, PAGE) == PAGE) && !fsync(fd));
            close(fd);
        }
        if (saving && (meet(comm), rank == 0)) sync_path(folder(step));
    }
};

// ---- Measuring ----

static double over_ranks(const Job &job, MPI_Op op, double value) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, op, job.comm);
    return value;
}
// This process's anonymous and shared memory in MB, with a shared page divided among those that map it. Not the page cache.
static double memory_now() {
    std::ifstream file("/proc/self/smaps_rollup");
    double sum = 0, kib;
    for (string word; file >> word;)
        if ((word == "Pss_Anon:" || word == "Pss_Shmem:") && file >> kib) sum += kib * 1024e-6;
    return sum;
}
// The peak of all ranks' memory above `before`, sampled every 20 ms. That disturbs the call, so it is not timed.
static double peak_memory(const Job &job, double before, std::function<void()> call) {
    vector<double> ticks(6000);
    std::atomic<bool> over{false};
    double start = over_ranks(job, MPI_MAX, now());
    std::thread sampler([&] {
        for (size_t next = 0; !over; usleep(10000))
            for (double mb = memory_now() - before; next < ticks.size() && next * .02 <= now() - start;) ticks[next++] = mb;
    });
    call(), meet(job.comm), over = true, sampler.join();
    MPI_Allreduce(MPI_IN_PLACE, ticks.data(), ticks.size(), MPI_DOUBLE, MPI_SUM, job.comm);
    return *max_element(ticks.begin(), ticks.end());
}
// Drops the files below `dir` from the page cache, and gives their size. Hard links count once.
static double evict(const string &dir) try {
    double bytes = 0;
    for (auto &entry : fs::recursive_directory_iterator(dir)) {
        if (!entry.is_regular_file()) continue;
        bytes += double(entry.file_size()) / entry.hard_link_count();
        int fd = open(entry.path().c_str(), O_RDONLY);
        posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), close(fd);
    }
    return bytes;
} catch (fs::filesystem_error &) { return INFINITY; } // Sheaf is removing something

// One instance of a library: the phase "save", "same" or "other" of a case. Prints "label case key value" for each result.
static void run(const string &library, const string &name, const string &phase, Job job) {
    const Case &c = job.c;
    auto say = [&](string key, double value) { if (!job.rank) printf("%s %s %s %.4f\n", options["label"].c_str(), name.c_str(), key.c_str(), value); };
    const double UNSET = -7e77, bytes = 8. * c.variables * cells(c.shape);
    // Not from malloc, so that GLIBC_TUNABLES changes only the library's memory.
    static auto pool = (double *)mmap(nullptr, 1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    double *next = pool;
    for (size_t v = 0; v < c.variables; v++) {
        job.blocks.push_back(block_of(c, phase == "other" ? c.other_grid : c.grid, job.rank, v));
        job.blocks[v].data = next, next += cells(job.blocks[v].extent);
    }
    std::fill(pool, next, UNSET);
    auto contents = [&](int step, bool checking) { // a check wipes what it has seen, so all must then be unset
        vector<double> right(c.shape[2]);
        for (auto &b : job.blocks)
            for (size_t z = b.start[0]; z < b.start[0] + b.count[0]; z++)
                for (size_t y = b.start[1], n = b.count[2]; y < b.start[1] + b.count[1]; y++) {
                    double *row = b.at(z, y, b.start[2]);
                    make_row(c, step, &b - job.blocks.data(), z, y, b.start[2], n, checking ? right.data() : row);
                    if (checking) MUST(!memcmp(row, right.data(), 8 * n)), std::fill_n(row, n, UNSET);
                }
        if (checking) MUST(std::count(pool, next, UNSET) == next - pool);
    };
    malloc_trim(0), meet(job.comm);
    double before = memory_now(), begun = now();
    std::unique_ptr<Library> lib(library == "sheaf" ? (Library *)new Sheaf(job) : library == "adios" ? (Library *)new Adios(job)
        : library == "hdf5" ? (Library *)new Hdf5(job) : library == "pnetcdf" ? (Library *)new Pnetcdf(job) : library == "plain" ? new Plain(job) : nullptr);
    MUST(lib), say("setup", over_ranks(job, MPI_MAX, now() - begun));
    auto timed = [&](string key, int step) {
        meet(job.comm), MPI_Barrier(job.comm);
        double used = now(CLOCK_PROCESS_CPUTIME_ID), entry = now();
        lib->move(step, phase == "save");
        double exit = now();
        used = now(CLOCK_PROCESS_CPUTIME_ID) - used, meet(job.comm);
        exit = over_ranks(job, MPI_MAX, exit);
        say(key, exit - over_ranks(job, MPI_MAX, entry)), say(key + "-cpu", over_ranks(job, MPI_SUM, used) / bytes * 1e9);
    };
    int sampled = option("memory", 0), saves = option("saves", 3), last = saves + sampled;
    for (int step = 1; phase == "save" && step <= last; step++) {
        contents(step, false);
        if (!job.rank && library != "sheaf") fs::create_directory(lib->folder(step));
        if (!job.rank) sync_path(job.dir);
        if (step <= saves) timed(step == 1 ? "first" : "later", step);
        else say("save-mb", peak_memory(job, before, [&] { lib->move(step, true); }));
        // The checkpoint before is removed off the clock. Sheaf does that itself, given SHEAF_KEEP=1.
        if (step > 1 && library != "sheaf") remove_all(job, lib->folder(step - 1));
        for (int tries = 0; !job.rank && evict(job.dir) > 1.04 * bytes + 4e6 && library == "sheaf" && tries < 300; tries++) usleep(10000);
        meet(job.comm);
    }
    if (phase == "save") return lib.reset(), meet(job.comm), say("ratio", job.rank ? 0 : bytes / evict(job.dir));
    if (!job.rank) MUST(evict(job.dir) < INFINITY);
    auto fetched = [] { rusage usage; return getrusage(RUSAGE_SELF, &usage), 512. * usage.ru_inblock; };
    double earlier = fetched(); // "from-disk" is about 1 if the cache was really cold
    timed(phase, last), contents(last, true), say(phase + "-from-disk", over_ranks(job, MPI_SUM, fetched() - earlier) / bytes);
    if (sampled && phase == "same") say("load-mb", peak_memory(job, before, [&] { lib->move(last, false); }));
}

int main(int argc, char **argv) {
    if (argc < 3) return fprintf(stderr, "usage: see the top of peers.cpp\n"), 2;
    string library = argv[1];
    int rank, size, threads;
    MPI_Init_thread(&argc, &argv, library == "hdf5" ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED, &threads);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size), MUST(size == 32);
    setlinebuf(stdout);
    MPI_Comm fewer;
    MPI_Comm_split(MPI_COMM_WORLD, rank < 24 ? 0 : MPI_UNDEFINED, rank, &fewer);
    for (auto &[name, c] : CASES) {
        options = {{"label", library}, {"cases", "large,small"}}, parameters = {};
        for (string word : vector<string>(argv + 3, argv + argc)) { // "small:key=value" applies to that case only
            if (word.rfind(name + ":", 0) == 0) word.erase(0, name.size() + 1);
            size_t plus = word[0] == '+', equals = word.find('=');
            (plus ? parameters : options)[word.substr(plus, equals - plus)] = word.substr(equals + 1);
        }
        if (options["cases"].find(name) == string::npos) continue;
        string dir = fs::absolute(argv[2]) / name;
        if (!rank) MUST(fs::create_directories(dir));
        Job all{c, dir, MPI_COMM_WORLD, rank, size};
        run(library, name, "save", all), meet(all.comm);
        if (option("loads", 2) > 0) run(library, name, "same", all), meet(all.comm);
        if (option("loads", 2) > 1 && rank < 24) run(library, name, "other", {c, dir, fewer, rank, 24});
        remove_all(all, dir);
    }
    MPI_Finalize();
}
