#include "store/s3/profile.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/text.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr auto longest_process = 60s;
constexpr size_t most_output_bytes = 64 << 10;  // A pipe holds that much, so nobody need read yet.

// A comment begins a line or follows a blank.
std::string_view without_comment(std::string_view line) {
  if (line.starts_with('#') || line.starts_with(';')) return {};
  for (const char* mark : {" #", " ;", "\t#", "\t;"}) line = line.substr(0, line.find(mark));
  return trimmed(line);
}

void add_section(std::string_view text, const std::string& name, std::optional<Profile>& profile) {
  if (constexpr std::string_view mark = "\xef\xbb\xbf"; text.starts_with(mark)) {
    text.remove_prefix(mark.size());
  }
  bool is_inside = false;
  for (const std::string_view whole : split(text, '\n')) {
    const std::string_view line = without_comment(whole);
    if (line.starts_with('[')) {
      std::string_view title = trimmed(line.substr(1, line.find(']') - 1));
      if (title.starts_with("profile ")) title = trimmed(title.substr(title.find(' ')));
      is_inside = title == name || title == '"' + name + '"' || title == "'" + name + "'";
      if (is_inside && !profile) profile.emplace();
    } else if (const size_t equals = line.find('='); is_inside && equals != line.npos) {
      (*profile)[in_lower_case(trimmed(line.substr(0, equals)))] = trimmed(line.substr(equals + 1));
    }
  }
}

Result<> run_in_shell(std::string command, int output) {
  std::string shell = "/bin/sh";
  std::string option = "-c";
  const std::array<char*, 4> words{shell.data(), option.data(), command.data()};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t start;  // No signal is blocked, and it leads a group of its own.
  posix_spawnattr_init(&start);
  posix_spawnattr_setflags(&start, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, shell.c_str(), &files, &start, words.data(), environ);
  posix_spawnattr_destroy(&start);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail(Problem::unavailable, "{}", std::strerror(error));

  const auto give_up = std::chrono::steady_clock::now() + longest_process;
  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() > give_up) kill(-pid, SIGKILL);
    std::this_thread::sleep_for(10ms);
  }
  if (status == 0) return {};
  if (WIFSIGNALED(status)) {
    return fail(Problem::unavailable,
                "its credential_process was killed, or took a minute; run it by hand to see why");
  }
  // With these, the shell says that it cannot run the command. Any other failure may be an outage.
  const bool is_mistake = WEXITSTATUS(status) == 126 || WEXITSTATUS(status) == 127;
  return fail(is_mistake ? Problem::denied : Problem::unavailable,
              "it ended with status {}; run it by hand to see why", WEXITSTATUS(status));
}

}  // namespace

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : std::string(trimmed(value));
}

Result<Profile> read_profile(const std::string& name) {
  std::optional<Profile> profile;
  for (const auto& [chosen, usual] : {std::pair("AWS_CONFIG_FILE", "/.aws/config"),
                                      {"AWS_SHARED_CREDENTIALS_FILE", "/.aws/credentials"}}) {
    const std::string path = variable(chosen).empty() ? variable("HOME") + usual : variable(chosen);
    if (access(path.c_str(), F_OK) != 0) continue;  // A service may not even look into /home.
    TRY_ASSIGN(const std::string text, read_file(path));
    add_section(text, name, profile);
  }
  if (profile) return *profile;
  return fail(Problem::not_found,
              "There is no AWS profile '{}'; add it to ~/.aws/config, or set AWS_CONFIG_FILE.",
              name);
}

Result<std::string> run_credential_process(std::string command) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return fail(Problem::unavailable, "{}", std::strerror(errno));
  }
  const Result<> ended = run_in_shell(std::move(command), ends[1]);
  std::string output(most_output_bytes, '\0');
  output.resize(std::max<ssize_t>(0, read(ends[0], output.data(), output.size())));
  for (const int end : ends) close(end);
  return ended.map([&] { return output; });
}

}  // namespace patchcensus
