#include "cli/process_setup.h"

#include <fcntl.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <set>

#include "base/text.h"
#include "raster/publishing/cleanup.h"

namespace patchcensus {
namespace {

std::set<int> inherited;
std::terminate_handler usual_termination = nullptr;

bool is_ignored(int signal) {
  struct sigaction present{};
  sigaction(signal, nullptr, &present);
  return present.sa_handler == SIG_IGN;
}

void note_inherited_descriptors() {
  std::error_code error;
  for (std::filesystem::directory_iterator at("/proc/self/fd", error); at != end(at);
       at.increment(error)) {
    const int descriptor = parse_number<int>(at->path().filename().native()).value_or(-1);
    if (fcntl(descriptor, F_GETFD) == 0) inherited.insert(descriptor);  // Not the listing's own.
  }
}

// A result that is printed to a closed stdout must still be an error, so that is not for writing.
void fill_closed_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

ssize_t write_to_stderr(void* /*cookie*/, const char* bytes, size_t count) {
  for (size_t done = 0; done < count;) {
    const ssize_t more = TEMP_FAILURE_RETRY(write(STDERR_FILENO, bytes + done, count - done));
    if (more <= 0) break;
    done += more;
  }
  return static_cast<ssize_t>(count);
}

// fmt::print throws if its stream fails. glibc lets a program replace the stream.
void make_stderr_unfailing() {
  FILE* unfailing = fopencookie(nullptr, "w", {.write = write_to_stderr});
  if (unfailing == nullptr) return;
  std::setvbuf(unfailing, nullptr, _IONBF, 0);
  stderr = unfailing;
}

// The kernel drops a signal to the first process of a container, unless it has a handler.
void let_signals_end_the_first_process() {
  if (getpid() != 1) return;
  clean_up_on_signals();
  std::signal(SIGALRM, [](int number) { _exit(128 + number); });
}

bool lacks_memory(const std::exception_ptr& thrown) {
  try {
    if (thrown) std::rethrow_exception(thrown);
  } catch (const std::bad_alloc&) {
    return true;
  } catch (
      const std::exception& error) {  // From std::thread or from TBB, which has no code for it.
    return std::string_view(error.what()).ends_with("Resource temporarily unavailable");
  } catch (...) {
    return false;
  }
  return false;
}

[[noreturn]] void end_for_lack_of_memory() {
  write_to_stderr(nullptr, lack_of_memory.data(), lack_of_memory.size());
  _exit(1);
}

// Without memory, GDAL aborts, and some of its drivers go on with a null pointer.
void clean_up_and_crash(int signal) {
  const bool is_for_memory = errno == ENOMEM;
  clean_up_after_crash();
  if (is_for_memory) end_for_lack_of_memory();
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void clean_up_and_terminate() {
  const bool is_for_memory = lacks_memory(std::current_exception());
  clean_up_for_good();
  if (!is_for_memory) usual_termination();
  end_for_lack_of_memory();
}

}  // namespace

void set_up_process(char** /*argv*/) {
  note_inherited_descriptors();
  fill_closed_descriptors();
  make_stderr_unfailing();
  let_signals_end_the_first_process();
  std::signal(SIGXFSZ, SIG_IGN);
  // Unlike SIG_IGN, a handler does not pass to the programs that this one starts.
  if (!is_ignored(SIGPIPE)) std::signal(SIGPIPE, [](int) {});
}

void end_cleanly_without_memory() {
  usual_termination = std::set_terminate(clean_up_and_terminate);
  for (const int signal : {SIGABRT, SIGSEGV, SIGBUS}) {
    struct sigaction present{};
    sigaction(signal, nullptr, &present);
    if (present.sa_handler == SIG_DFL) std::signal(signal, clean_up_and_crash);  // No sanitizer's.
  }
}

bool is_inherited(int descriptor) {
  return inherited.contains(descriptor);
}

void end_if_pipe_is_broken(int error_number) {
  if (error_number == EPIPE && !is_ignored(SIGPIPE)) end_by_signal(SIGPIPE);
}

}  // namespace patchcensus
