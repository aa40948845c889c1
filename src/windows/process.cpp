// Takes the place of cli/process_setup.cpp and cli/start_again.cpp.
#include <winsock2.h>
#include <list>

#include "base/system.h"
#include "cli/process_setup.h"
#include "cli/start_again.h"
#include "raster/publishing/cleanup.h"
#include "windows/win32.h"

namespace patchcensus {
namespace {

std::terminate_handler usual_termination = nullptr;

// A result that is printed to a closed stdout must still be an error, so only stderr is filled.
void set_up_streams() {
  _set_fmode(_O_BINARY);  // Or each "\n" would become "\r\n", and reading would stop at a byte 26.
  _setmaxstdio(8192);
  if (_fileno(stderr) < 0) std::freopen(null_device, "wb", stderr);
  for (FILE* stream : {stdin, stdout, stderr}) {
    if (_fileno(stream) >= 0) _setmode(_fileno(stream), _O_BINARY);
  }
  std::setvbuf(stderr, nullptr, _IONBF, 0);
}

void set_up_console() {
  static const UINT usual_letters = GetConsoleOutputCP();
  if (usual_letters == 0) return;
  SetConsoleOutputCP(CP_UTF8);
  std::atexit([] {
    std::fflush(stdout);
    SetConsoleOutputCP(usual_letters);
  });
  HANDLE errors = GetStdHandle(STD_ERROR_HANDLE);
  if (DWORD mode = 0; GetConsoleMode(errors, &mode)) {
    SetConsoleMode(errors, mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING);  // For the progress bar.
  }
}

void forward_slashes_in(char** argv) {
  static auto* const words = new std::list<std::string>;
  for (char** each = argv + 1; *each != nullptr; ++each) {
    const std::string word = *each;
    const size_t start = word.starts_with("--") ? word.find('=') + 1 : 0;
    *each =
        words->emplace_back(word, 0, start).append(with_forward_slashes(word.substr(start))).data();
  }
}

// Memory, or a thread, could not be had.
bool is_for_lack_of_memory(const std::exception_ptr& thrown) {
  try {
    if (thrown) std::rethrow_exception(thrown);
  } catch (const std::bad_alloc&) {
    return true;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::not_enough_memory;
  } catch (...) {
    return false;
  }
  return false;
}

void clean_up_and_terminate() {
  const bool is_for_memory = is_for_lack_of_memory(std::current_exception());
  clean_up_after_crash();
  if (!is_for_memory) usual_termination();
  std::fwrite(lack_of_memory.data(), 1, lack_of_memory.size(), stderr);
  TerminateProcess(GetCurrentProcess(), 1);
}

LPTOP_LEVEL_EXCEPTION_FILTER usual_filter = nullptr;

// The usual filter is the one through which C++ reports an exception that nobody catches.
LONG WINAPI clean_up_and_crash(EXCEPTION_POINTERS* crash) {
  const LONG verdict = usual_filter == nullptr ? EXCEPTION_CONTINUE_SEARCH : usual_filter(crash);
  if (verdict != EXCEPTION_CONTINUE_EXECUTION) clean_up_after_crash();
  return verdict;
}

}  // namespace

void set_up_process(char** argv) {
  set_up_streams();
  set_up_console();
  forward_slashes_in(argv);
  WSADATA sockets;
  WSAStartup(MAKEWORD(2, 2), &sockets);
}

void end_cleanly_without_memory() {
  usual_termination = std::set_terminate(clean_up_and_terminate);
  usual_filter = SetUnhandledExceptionFilter(clean_up_and_crash);
  // By itself, abort() ends with 3, which is our status for "refused for now".
  std::signal(SIGABRT, [](int number) {
    clean_up_after_crash();
    TerminateProcess(GetCurrentProcess(), 128 + number);
  });
}

// Windows has no names for descriptors.
bool is_inherited(int /*descriptor*/) {
  return false;
}

// Nor has it SIGPIPE, so a broken pipe is reported like any other failed write.
void end_if_pipe_is_broken(int /*error_number*/) {}

// Nor can a process replace itself. The command ends with its error, and the user repeats it.
void start_again(char** /*argv*/) {}

std::string readable_again(const std::string& path) {
  return path;
}

}  // namespace patchcensus
