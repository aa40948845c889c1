// Takes the place of raster/publishing/cleanup.cpp.
//
// Windows ends a program without warning, whenever another one cancels it. So each scratch folder
// holds a file that its owner keeps open, and the next run removes the folders whose file nobody
// has.
#include "raster/publishing/cleanup.h"

#include <atomic>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include "store/file_creation.h"
#include "windows/win32.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

constexpr const char* claim_name = "in-use";

struct PendingWork {
  std::recursive_mutex mutex;
  std::set<const std::function<void()>*> actions;
  std::map<fs::path, HANDLE> claims;  // By their folders.
  std::set<fs::path> stubborn;        // Folders in which a file was still open.
  bool has_run = false;
};

PendingWork& pending_work() {
  static auto* const all = new PendingWork;  // Never freed, since an interrupt may follow main.
  return *all;
}

std::atomic<bool> was_interrupted;

HANDLE open_claim(const fs::path& folder, DWORD how) {
  return CreateFileW((folder / claim_name).c_str(), GENERIC_WRITE, /*shared*/ 0, nullptr, how, 0,
                     nullptr);
}

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end; at.increment(error)) {
    entries.push_back(at->path());
  }
  return entries;
}

// It follows no link, and goes on after a file that it cannot remove.
bool remove_all_but_the_claim(const fs::path& folder) {
  bool is_cleared = true;
  for (const fs::path& entry : entries_of(folder)) {
    if (entry.filename() == claim_name || unlink(entry.c_str()) == 0) continue;
    const DWORD kind = GetFileAttributesW(entry.c_str());
    if ((kind & FILE_ATTRIBUTE_REPARSE_POINT) == 0) remove_all_but_the_claim(entry);
    is_cleared &= rmdir(entry.c_str()) == 0 || errno == ENOENT;
  }
  return is_cleared;
}

// The claim goes last, so that whatever stays is still known to be ours.
bool remove_claimed(const fs::path& folder) {
  if (!remove_all_but_the_claim(folder)) return false;
  unlink((folder / claim_name).c_str());
  if (rmdir(folder.c_str()) == 0 || errno == ENOENT) return true;
  CloseHandle(open_claim(folder, OPEN_ALWAYS));
  return false;
}

// Files under "old" are the user's, which a run had set aside when it was ended.
void remove_abandoned(const fs::path& pattern) {
  const std::wstring name = pattern.filename();
  const std::wstring start = name.substr(0, name.size() - 6);
  for (const fs::path& folder : entries_of(pattern.parent_path() / ".")) {
    if (!folder.filename().native().starts_with(start)) continue;
    HANDLE claim = open_claim(folder, OPEN_EXISTING);
    if (claim == INVALID_HANDLE_VALUE) continue;
    CloseHandle(claim);
    if (entries_of(folder / "old").empty()) remove_claimed(folder);
  }
}

void remove_stubborn_folders() {
  const std::lock_guard lock(pending_work().mutex);
  for (const fs::path& folder : pending_work().stubborn) remove_claimed(folder);
}

// Windows calls this on a new thread, for Ctrl+C, Ctrl+Break and a console that closes.
BOOL WINAPI on_interrupt(DWORD /*event*/) {
  was_interrupted = true;
  end_by_signal(SIGINT);
}

}  // namespace

Cleanup::Cleanup(std::function<void()> action) : action_(std::move(action)) {
  const auto lock = delay_interrupts();
  pending_work().actions.insert(&action_);
}

Cleanup::~Cleanup() {
  const std::lock_guard lock(pending_work().mutex);
  action_();
  pending_work().actions.erase(&action_);
}

bool create_scratch_folder(std::string& pattern) {
  remove_abandoned(pattern);
  for (fill_pattern(pattern); mkdir(pattern.c_str(), 0700) != 0; fill_pattern(pattern)) {
    if (errno != EEXIST) return false;
  }
  const std::lock_guard lock(pending_work().mutex);
  pending_work().claims[pattern] = open_claim(pattern, CREATE_NEW);
  return true;
}

void remove_scratch_folder(const fs::path& folder) {
  const std::lock_guard lock(pending_work().mutex);
  if (auto claim = pending_work().claims.extract(folder)) CloseHandle(claim.mapped());
  if (!remove_claimed(folder)) pending_work().stubborn.insert(folder);
}

void clean_up_on_signals() {
  static std::once_flag once;
  std::call_once(once, [] {
    SetConsoleCtrlHandler(on_interrupt, TRUE);
    std::atexit(remove_stubborn_folders);
  });
}

bool is_interrupted() {
  return was_interrupted;
}

std::unique_lock<std::recursive_mutex> delay_interrupts() {
  clean_up_on_signals();
  return std::unique_lock(pending_work().mutex);
}

void clean_up_for_good() {
  pending_work().mutex.lock();
  if (std::exchange(pending_work().has_run, true)) return;
  if (!pending_work().actions.empty()) stop_file_creation();
  for (const auto* action : pending_work().actions) (*action)();
}

void clean_up_after_crash() {
  const auto clean_up = [](void*) -> DWORD {
    clean_up_for_good();
    return 0;
  };
  HANDLE cleaner = CreateThread(nullptr, 0, clean_up, nullptr, 0, nullptr);
  if (cleaner != nullptr) WaitForSingleObject(cleaner, /*milliseconds*/ 5000);
}

void end_by_signal(int number) {
  clean_up_for_good();
  TerminateProcess(GetCurrentProcess(), 128 + number);
  _exit(128 + number);
}

}  // namespace patchcensus
