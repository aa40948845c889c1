// The calls on files that windows/posix.h declares.
#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/system.h"
#include "windows/win32.h"

namespace patchcensus {
namespace {

int outcome_of(BOOL has_worked) {
  return has_worked ? 0 : last_failure();
}

OVERLAPPED place_at(uint64_t offset) {
  OVERLAPPED at{};
  at.Offset = static_cast<DWORD>(offset);
  at.OffsetHigh = static_cast<DWORD>(offset >> 32);
  return at;
}

DWORD at_most_a_gibibyte(size_t count) {
  return std::min<size_t>(count, 1 << 30);
}

timespec time_of(LARGE_INTEGER ticks) {
  constexpr int64_t seconds_to_1970 = 11'644'473'600;
  constexpr int64_t ticks_a_second = 10'000'000;
  return {ticks.QuadPart / ticks_a_second - seconds_to_1970,
          static_cast<long>(ticks.QuadPart % ticks_a_second * 100)};
}

// A virus scanner or an indexer holds a new file for a moment.
int move_file(const FileName& from, const FileName& to, DWORD flags) {
  for (int pause_ms = 1;; pause_ms *= 2) {
    if (MoveFileExW(from.wide.c_str(), to.wide.c_str(), flags | MOVEFILE_WRITE_THROUGH)) return 0;
    last_failure();
    if ((errno != EACCES && errno != EBUSY) || pause_ms > 1000) return -1;
    Sleep(pause_ms);
  }
}

struct FolderLocks {
  std::mutex mutex;
  std::map<int, HANDLE> by_descriptor;
};

FolderLocks& folder_locks() {
  static auto* const all = new FolderLocks;  // Threads may outlive main.
  return *all;
}

}  // namespace

int last_failure() {
  static constexpr std::pair<DWORD, int> numbers[] = {
      {ERROR_FILE_NOT_FOUND, ENOENT},      {ERROR_PATH_NOT_FOUND, ENOENT},
      {ERROR_INVALID_NAME, ENOENT},        {ERROR_INVALID_DRIVE, ENOENT},
      {ERROR_BAD_NETPATH, ENOENT},         {ERROR_BAD_NET_NAME, ENOENT},
      {ERROR_BAD_PATHNAME, ENOENT},        {ERROR_FILE_EXISTS, EEXIST},
      {ERROR_ALREADY_EXISTS, EEXIST},      {ERROR_ACCESS_DENIED, EACCES},
      {ERROR_WRITE_PROTECT, EROFS},        {ERROR_SHARING_VIOLATION, EBUSY},
      {ERROR_LOCK_VIOLATION, EWOULDBLOCK}, {ERROR_DISK_FULL, ENOSPC},
      {ERROR_HANDLE_DISK_FULL, ENOSPC},    {ERROR_DIR_NOT_EMPTY, ENOTEMPTY},
      {ERROR_DIRECTORY, ENOTDIR},          {ERROR_FILENAME_EXCED_RANGE, ENAMETOOLONG},
      {ERROR_INVALID_HANDLE, EBADF},       {ERROR_TOO_MANY_OPEN_FILES, EMFILE}};
  const auto* found = std::ranges::find(numbers, GetLastError(), &std::pair<DWORD, int>::first);
  errno = found == std::end(numbers) ? EIO : found->second;
  return -1;
}

HANDLE handle_of_descriptor(int descriptor) {
  if (descriptor < 0) return INVALID_HANDLE_VALUE;
  return reinterpret_cast<HANDLE>(_get_osfhandle(descriptor));
}

int create_file(const FileName& name, DWORD access, DWORD how, DWORD flags) {
  HANDLE file = CreateFileW(name.wide.c_str(), access, share_all, nullptr, how, flags, nullptr);
  if (file == INVALID_HANDLE_VALUE) return last_failure();
  const int descriptor = _open_osfhandle(reinterpret_cast<intptr_t>(file), O_BINARY | O_NOINHERIT);
  if (descriptor < 0) CloseHandle(file);
  return descriptor;
}

FileName::FileName(const char* name)
    : wide(MultiByteToWideChar(CP_UTF8, 0, name, -1, nullptr, 0), 0) {
  MultiByteToWideChar(CP_UTF8, 0, name, -1, wide.data(), static_cast<int>(wide.size()));
  wide.resize(std::wcslen(wide.c_str()));
}

FileName::FileName(const wchar_t* name) : wide(name) {}

int open(const FileName& name, int flags, int /*mode*/) {
  const DWORD access = (flags & O_PATH)     ? FILE_READ_ATTRIBUTES
                       : (flags & O_RDWR)   ? GENERIC_READ | GENERIC_WRITE
                       : (flags & O_WRONLY) ? GENERIC_WRITE
                                            : GENERIC_READ;
  const DWORD how = (flags & O_EXCL)    ? CREATE_NEW
                    : (flags & O_CREAT) ? ((flags & O_TRUNC) ? CREATE_ALWAYS : OPEN_ALWAYS)
                                        : OPEN_EXISTING;
  const DWORD links = (flags & O_NOFOLLOW) ? FILE_FLAG_OPEN_REPARSE_POINT : 0;
  return create_file(name, access, how, FILE_FLAG_BACKUP_SEMANTICS | links);
}

FILE* fopen(const FileName& name, const char* how) {
  const int access = std::strchr(how, '+') ? O_RDWR : *how == 'r' ? O_RDONLY : O_WRONLY;
  const int creation = *how == 'w' ? O_CREAT | O_TRUNC : *how == 'a' ? O_CREAT : 0;
  const int descriptor = open(name, access | creation);
  if (descriptor < 0) return nullptr;
  if (*how == 'a') _lseeki64(descriptor, 0, SEEK_END);
  FILE* file = _fdopen(descriptor, access == O_RDWR ? "r+b" : access == O_RDONLY ? "rb" : "wb");
  if (file == nullptr) _close(descriptor);
  return file;
}

int close(int descriptor) {
  const std::lock_guard lock(folder_locks().mutex);
  if (auto held = folder_locks().by_descriptor.extract(descriptor)) CloseHandle(held.mapped());
  return descriptor < 0 ? -1 : _close(descriptor);
}

int fstat(int descriptor, struct stat* facts) {
  HANDLE file = handle_of_descriptor(descriptor);
  *facts = {};
  if (const DWORD type = GetFileType(file); type == FILE_TYPE_PIPE || type == FILE_TYPE_CHAR) {
    facts->st_mode = type == FILE_TYPE_PIPE ? S_IFIFO : S_IFCHR;
    facts->st_ino = reinterpret_cast<uintptr_t>(file);  // So that no two seem to be one.
    return 0;
  }
  BY_HANDLE_FILE_INFORMATION info;
  FILE_BASIC_INFO times;
  if (!GetFileInformationByHandle(file, &info) ||
      !GetFileInformationByHandleEx(file, FileBasicInfo, &times, sizeof times)) {
    return last_failure();
  }
  facts->st_dev = info.dwVolumeSerialNumber;
  facts->st_ino = uint64_t{info.nFileIndexHigh} << 32 | info.nFileIndexLow;
  facts->st_mode = (info.dwFileAttributes & FILE_ATTRIBUTE_DIRECTORY) ? S_IFDIR : S_IFREG;
  facts->st_nlink = info.nNumberOfLinks;
  facts->st_size = int64_t{info.nFileSizeHigh} << 32 | info.nFileSizeLow;
  facts->st_mtim = time_of(times.LastWriteTime);
  facts->st_ctim = time_of(times.ChangeTime);
  facts->st_mtime = facts->st_mtim.tv_sec;
  return 0;
}

int stat(const FileName& name, struct stat* facts) {
  const int descriptor = open(name, O_PATH);
  if (descriptor < 0) return -1;
  const int outcome = fstat(descriptor, facts);
  _close(descriptor);
  return outcome;
}

int stat64(const FileName& name, struct _stat64* facts) {
  struct stat own{};
  if (stat(name, &own) != 0) return -1;
  *facts = {.st_mode = own.st_mode, .st_size = own.st_size, .st_mtime = own.st_mtime};
  return 0;
}

int fstatvfs(int descriptor, struct statvfs* disk) {
  std::error_code error;
  const std::filesystem::path file = path_of_descriptor(descriptor);
  const auto space = std::filesystem::space(file.parent_path(), error);
  *disk = {.f_frsize = 1, .f_blocks = space.capacity, .f_bavail = space.available};
  return error ? -1 : 0;
}

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  OVERLAPPED at = place_at(offset);
  DWORD done = 0;
  HANDLE file = handle_of_descriptor(descriptor);
  if (ReadFile(file, bytes, at_most_a_gibibyte(count), &done, &at)) return done;
  return GetLastError() == ERROR_HANDLE_EOF ? 0 : last_failure();
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  OVERLAPPED at = place_at(offset);
  DWORD done = 0;
  HANDLE file = handle_of_descriptor(descriptor);
  if (WriteFile(file, bytes, at_most_a_gibibyte(count), &done, &at)) return done;
  return last_failure();
}

// Windows flushes only what is open for writing. A folder is left to MOVEFILE_WRITE_THROUGH.
int fsync(int descriptor) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0) return -1;
  HANDLE file = handle_of_descriptor(descriptor);
  if (S_ISDIR(facts.st_mode) || FlushFileBuffers(file)) return 0;
  if (GetLastError() != ERROR_ACCESS_DENIED) return last_failure();
  HANDLE writable = ReOpenFile(file, GENERIC_WRITE, share_all, 0);
  if (writable == INVALID_HANDLE_VALUE) return last_failure();
  const int outcome = outcome_of(FlushFileBuffers(writable));
  CloseHandle(writable);
  return outcome;
}

// A folder cannot be locked, so a named object stands for it, on this machine only.
int flock(int descriptor, int /*operation*/) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0) return -1;
  if (!S_ISDIR(facts.st_mode)) {
    OVERLAPPED at = place_at(uint64_t{1} << 62);  // Locks are mandatory, so this is past all bytes.
    constexpr DWORD how = LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY;
    return outcome_of(LockFileEx(handle_of_descriptor(descriptor), how, 0, 1, 0, &at));
  }
  const std::string name =
      "Global\\patchcensus-" + std::to_string(facts.st_dev) + "-" + std::to_string(facts.st_ino);
  HANDLE token = CreateEventA(nullptr, FALSE, FALSE, name.c_str());
  if (token == nullptr || GetLastError() == ERROR_ALREADY_EXISTS) {
    if (token != nullptr) CloseHandle(token);
    errno = EWOULDBLOCK;
    return -1;
  }
  const std::lock_guard lock(folder_locks().mutex);
  folder_locks().by_descriptor[descriptor] = token;
  return 0;
}

int unlink(const FileName& name) {
  return outcome_of(DeleteFileW(name.wide.c_str()));
}

int rmdir(const FileName& name) {
  return outcome_of(RemoveDirectoryW(name.wide.c_str()));
}

int mkdir(const FileName& name, int /*mode*/) {
  return outcome_of(CreateDirectoryW(name.wide.c_str(), nullptr));
}

int rename(const FileName& from, const FileName& to) {
  return move_file(from, to, MOVEFILE_REPLACE_EXISTING);
}

int renameat2(int, const FileName& from, int, const FileName& to, int flags) {
  return move_file(from, to, flags == RENAME_NOREPLACE ? 0 : MOVEFILE_REPLACE_EXISTING);
}

int linkat(int, const FileName& from, int, const FileName& to, int /*flags*/) {
  return outcome_of(CreateHardLinkW(to.wide.c_str(), from.wide.c_str(), nullptr));
}

}  // namespace patchcensus
