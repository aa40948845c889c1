// The calls of POSIX and Linux that the layers use, made from those of Windows. Every file of a
// build for Windows includes this first, so no other folder of src/ asks which system it is on.
//
// These are in our namespace, and hide the C library's, which open files as text, forbid renaming
// an open file, and give times in whole seconds. So write `rename`, never `std::rename`.
// What POSIX has no call for is in base/system.h.
#pragma once

#include <fcntl.h>
#include <malloc.h>
#include <strings.h>
#include <sys/stat.h>
#include <sys/types.h>
#include <unistd.h>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <string>

#undef stat
#undef fstat
#undef stat64
#define O_CLOEXEC 0  // No descriptor of ours is inherited.
#define O_NONBLOCK 0
#define O_NOFOLLOW 0x1000000
#define O_DIRECTORY 0x2000000
#define O_PATH 0x4000000
#define S_ISLNK(mode) false
#define EDQUOT 1122
#define AT_FDCWD (-100)
#define CLOCK_MONOTONIC_COARSE CLOCK_MONOTONIC
#define TEMP_FAILURE_RETRY(call) (call)  // No signal interrupts a call.

namespace patchcensus {

using dev_t = uint64_t;
using ino_t = uint64_t;
using off_t = int64_t;
using timer_t = void*;

// A name in UTF-8, or the c_str() of a std::filesystem::path.
struct FileName {
  FileName(const char* name);
  FileName(const wchar_t* name);
  std::wstring wide;
};

struct stat {
  dev_t st_dev;
  ino_t st_ino;
  mode_t st_mode;
  uint32_t st_nlink;
  off_t st_size;
  time_t st_mtime;
  timespec st_mtim;
  timespec st_ctim;  // NTFS's ChangeTime.
};
int stat(const FileName& name, struct stat* facts);
int fstat(int descriptor, struct stat* facts);
int stat64(const FileName& name, struct _stat64* facts);

struct statvfs {
  uint64_t f_frsize, f_blocks, f_bavail;
};
int fstatvfs(int descriptor, struct statvfs* disk);

int open(const FileName& name, int flags, int mode = 0);
FILE* fopen(const FileName& name, const char* how);
int close(int descriptor);
ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset);
ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset);
int fsync(int descriptor);
enum { LOCK_EX = 2, LOCK_NB = 4, RENAME_NOREPLACE = 1 };
int flock(int descriptor, int operation);  // It is exclusive, and never waits.

int unlink(const FileName& name);
int rmdir(const FileName& name);
int mkdir(const FileName& name, int mode);
int rename(const FileName& from, const FileName& to);
int renameat2(int, const FileName& from, int, const FileName& to, int flags);
int linkat(int, const FileName& from, int, const FileName& to, int flags);

enum { RTLD_LAZY = 0, RTLD_LOCAL = 0 };
void* dlopen(const char* name, int flags);     // Only from the program's own folder.
void* dlsym(void* library, const char* name);  // It looks in the libraries beside that one too.
const char* dlerror();

int fnmatch(const char* pattern, const char* text, int flags);  // Requires: `flags` is 0.
const char* strcasestr(const char* text, const char* word);
const void* memmem(const void* text, size_t size, const void* word, size_t word_size);
int setenv(const char* name, const char* value, int overwrite);
int unsetenv(const char* name);
void pause();
int gettid();

inline time_t timegm(std::tm* time) {
  return _mkgmtime(time);
}
inline size_t malloc_usable_size(void* block) {
  return block == nullptr ? 0 : _msize(block);
}
inline int getpagesize() {
  return 4096;
}

}  // namespace patchcensus

#include "windows/lacking.h"
