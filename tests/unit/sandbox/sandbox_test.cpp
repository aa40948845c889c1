// This test program is its own sandbox, where it misbehaves as each request says.
#include "sandbox/sandbox.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "base/memory_meter.h"
#include "base/pulse.h"
#include "base/sanitizers.h"
#include "net/time_account.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr const char* own_data = SOURCE_DIR "/cmake";

std::string verdict(bool has_worked) {
  return has_worked ? "allowed" : "refused";
}

void grow_by(size_t mib) {
  static std::vector<std::string> kept;
  for (; mib > 0; --mib) kept.emplace_back(1 << 20, 'x');
}

[[noreturn]] void spin() {
  for (std::atomic<uint64_t> turns = 0;;) ++turns;
}

std::string try_to(std::string_view deed) {
  const std::string data = fmt::format("{}/compiler.cmake", own_data);
  const rlimit any{};
  if (deed == "read its data") return verdict(open(data.c_str(), O_RDONLY) >= 0);
  if (deed == "write its data") return verdict(open(data.c_str(), O_WRONLY) >= 0);
  if (deed == "make a file") return verdict(open("/tmp", O_TMPFILE | O_RDWR, 0600) >= 0);
  if (deed == "read a file") return verdict(open(SOURCE_DIR "/README.md", O_RDONLY) >= 0);
  if (deed == "read /proc") return verdict(open("/proc/self/environ", O_RDONLY) >= 0);
  if (deed == "use TCP") return verdict(socket(AF_INET, SOCK_STREAM, 0) >= 0);
  if (deed == "use UDP") return verdict(socket(AF_INET6, SOCK_DGRAM, 0) >= 0);
  if (deed == "use a local socket") return verdict(socket(AF_UNIX, SOCK_STREAM, 0) >= 0);
  if (deed == "signal") return verdict(kill(0, 0) == 0);
  if (deed == "be signalled") return verdict(fcntl(sandbox_descriptor, F_SETOWN, 1) == 0);
  if (deed == "trace") return verdict(ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0);
  if (deed == "outlive the node") return verdict(prctl(PR_SET_PDEATHSIG, 0) == 0);
  if (deed == "change a limit") return verdict(setrlimit(RLIMIT_CORE, &any) == 0);
  if (deed == "run a program") return verdict(execl("/bin/true", "true", nullptr) == 0);
  const pid_t child = _Fork();
  if (child == 0) _exit(0);
  return verdict(child > 0);
}

Result<std::string> misbehave(std::string_view request) {
  if (request.starts_with("try to ")) return try_to(request.substr(7));
  if (request == "crash") std::abort();
  if (request == "spin") spin();
  if (request == "grow") grow_by(4000);
  if (request == "grow a little") grow_by(120);
  while (request == "ask until told to stop" && ask_node("question") == "go on") continue;
  if (request == "ask") return ask_node("question");
  if (request == "ask, then spin") {
    std::ignore = ask_node("question");
    spin();
  }
  if (request == "refuse") return fail(Problem::not_found, "No.");
  if (request == "say too much") return std::string(2 << 20, 'x');
  if (request == "use a thread") return std::async(std::launch::async, getpid).get() > 0 ? "" : "?";
  if (request == "work") {
    while (std::clock() < CLOCKS_PER_SEC / 5) std::this_thread::yield();
  }
  return std::to_string(getpid());
}

void serve_if_asked(int argc, char** argv) {
  if (!is_started_as_sandbox(argc, argv)) return;
  serve_as_sandbox(argv, [] { return std::vector<std::string>{own_data}; }, misbehave);
}

SandboxTerms terms_about(std::string subject = "") {
  return {.subject = std::move(subject),
          .activity = "Testing",
          .advice = "mend it",
          .processor_time = 1s,
          .memory_bytes = 200 << 20};
}

pid_t pid_of(const SandboxTerms& terms) {
  return std::stoi(call_sandbox(terms, "pid").value());
}

bool exists(pid_t pid) {
  return std::filesystem::exists(fmt::format("/proc/{}", pid));
}

testing::Matcher<Result<std::string>> fails_with(Problem problem, const std::string& words) {
  return testing::Truly([=](const Result<std::string>& outcome) {
    return !outcome && outcome.error().problem == problem &&
           outcome.error().message.find(words) != std::string::npos;
  });
}

TEST(Sandbox, CarriesRepliesErrorsAndItsOwnRequests) {
  SandboxTerms terms = terms_about();
  EXPECT_NE(pid_of(terms), getpid());
  EXPECT_EQ(call_sandbox(terms, "use a thread").value(), "");
  EXPECT_THAT(call_sandbox(terms, "refuse"), fails_with(Problem::not_found, "No."));
  EXPECT_FALSE(call_sandbox(terms, "ask"));
  terms.new_handler = [] {
    return [](std::string_view asked) { return std::string(asked) + "!"; };
  };
  EXPECT_EQ(call_sandbox(terms, "ask").value(), "question!");
}

TEST(Sandbox, ACrashASpinOrGrowthFailsOnlyThatCallAndLeavesNoProcess) {
  for (const auto& [request, words] :
       std::map<std::string, std::string>{{"crash", "Testing crashed GDAL; mend it."},
                                          {"say too much", "crashed"},
                                          {"spin", "more than 1 s of processor time"},
                                          {"grow", "more than 200 MiB"}}) {
    SandboxTerms terms = terms_about(request);
    if (request == "grow") terms.processor_time = 60s;
    const pid_t pid = pid_of(terms);
    EXPECT_THAT(call_sandbox(terms, request), fails_with(Problem::bad_input, words)) << request;
    EXPECT_FALSE(exists(pid));
    EXPECT_TRUE(call_sandbox(terms, "pid"));
  }
}

TEST(Sandbox, ACallDoesNotFailForTheMemoryOfEarlierOnes) {
  SandboxTerms terms = terms_about("growing");
  terms.opening = "pid";
  terms.processor_time = 60s;
  for (int call = 0; call < 3; ++call) EXPECT_TRUE(call_sandbox(terms, "grow a little"));
}

TEST(Sandbox, EndsWhenItsWorkIsCalledOff) {
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  SandboxTerms terms = terms_about("called off");
  terms.processor_time = 10min;
  terms.new_handler = [&] {
    return [&](std::string_view) {
      pulse.call_off();
      return "";
    };
  };
  const pid_t pid = pid_of(terms);
  EXPECT_THAT(call_sandbox(terms, "ask, then spin"),
              fails_with(Problem::unavailable, "called off"));
  EXPECT_FALSE(exists(pid));
}

TEST(Sandbox, EndsWhenItsWorkIsCalledOffEvenWhileItsReadHangs) {
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  SandboxTerms terms = terms_about("called off in a read");
  pid_t pid = 0;
  terms.new_handler = [&] {
    return [&](std::string_view) {
      pulse.call_off();
      for (int looks = 0; looks < 600 && exists(pid); ++looks) std::this_thread::sleep_for(100ms);
      EXPECT_FALSE(exists(pid));
      return "";
    };
  };
  pid = pid_of(terms);
  EXPECT_THAT(call_sandbox(terms, "ask"), fails_with(Problem::unavailable, "called off"));
}

TEST(Sandbox, OneThatIsKilledOrStoppedFromOutsideIsReplaced) {
  const SandboxTerms terms = terms_about("killed");
  for (const int signal : {SIGKILL, SIGTERM, SIGSEGV, SIGSTOP}) {
    const pid_t pid = pid_of(terms);
    kill(pid, signal);
    EXPECT_NE(pid_of(terms), pid);
    EXPECT_FALSE(exists(pid));
  }
}

TEST(Sandbox, BeingKilledAgainAndAgainIsAnOutageAndNoFailure) {
  SandboxTerms terms = terms_about();
  terms.new_handler = [] {
    return [](std::string_view) {
      for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
        std::ifstream children(task.path() / "children");
        for (pid_t child = 0; children >> child;) kill(child, SIGKILL);
      }
      return "";
    };
  };
  EXPECT_THAT(call_sandbox(terms, "ask, then spin"), fails_with(Problem::unavailable, "killed"));
}

TEST(Sandbox, ReachesNoHostNoProcessAndNoFileButItsData) {
  const SandboxTerms terms = terms_about("deeds");
  EXPECT_EQ(call_sandbox(terms, "try to read its data").value(), "allowed");
  for (const std::string deed :
       {"write its data", "make a file", "use TCP", "use UDP", "use a local socket", "signal",
        "be signalled", "trace", "outlive the node", "change a limit", "run a program", "fork"}) {
    EXPECT_EQ(call_sandbox(terms, "try to " + deed).value(), "refused") << deed;
  }
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, 1) < 0) GTEST_SKIP() << "No Landlock.";
  EXPECT_EQ(call_sandbox(terms, "try to read a file").value(), "refused");
  EXPECT_EQ(call_sandbox(terms, "try to read /proc").value(), "refused");
}

TEST(Sandbox, InheritsNoSecretAndNoDescriptor) {
  setenv("AWS_SECRET_ACCESS_KEY", "hunter2", 1);
  const int left_open = fcntl(open("/dev/zero", O_RDONLY), F_DUPFD, 20);
  const std::string folder = fmt::format("/proc/{}/", pid_of(terms_about("secrets")));
  std::string environment;
  std::getline(std::ifstream(folder + "environ"), environment, '\n');
  EXPECT_THAT(environment, testing::Not(HasSubstr("hunter2")));
  std::vector<std::string> descriptors;
  for (const auto& each : std::filesystem::directory_iterator(folder + "fd")) {
    descriptors.push_back(each.path().filename());
  }
  EXPECT_THAT(descriptors, testing::UnorderedElementsAre("0", "1", "2", "3"));
  close(left_open);
}

TEST(Sandbox, ServesOneUserAndOneSubject) {
  const pid_t first = pid_of(terms_about("a"));
  EXPECT_EQ(pid_of(terms_about("a")), first);
  EXPECT_NE(pid_of(terms_about("b")), first);
  TimeSampler sampler;
  sampler.charge_to(&TimeAccount::of("eve"));
  EXPECT_NE(pid_of(terms_about("a")), first);
  sampler.charge_to(nullptr);
  EXPECT_FALSE(exists(pid_of(terms_about())));
}

TEST(Sandbox, OutlastsTheThreadThatBeganItButNotItsIdleTime) {
  const pid_t pid = std::async(std::launch::async, pid_of, terms_about("idle")).get();
  EXPECT_EQ(pid_of(terms_about("idle")), pid);
  for (int looks = 0; looks < 600 && exists(pid); ++looks) std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(exists(pid));
}

TEST(Sandbox, ItsTimeCountsAsItsCallers) {
  const Duration before = sandbox_time_of_this_thread();
  ASSERT_TRUE(call_sandbox(terms_about(), "work"));
  EXPECT_GE(sandbox_time_of_this_thread() - before, 200ms);
}

// Calls a sandbox of over 120 MiB, and does that while the sandbox waits for its node.
Result<std::string> with_a_large_one(const std::function<std::string()>& meanwhile) {
  SandboxTerms terms = terms_about();
  terms.processor_time = 60s;
  terms.opening = "grow a little";
  terms.new_handler = [&] { return [&](std::string_view) { return meanwhile(); }; };
  return call_sandbox(terms, "ask until told to stop");
}

TEST(Sandbox, LargeOnesCountWithTheNodesTasksAndWaitForTheirTurn) {
  if (is_sanitized) GTEST_SKIP() << "A sanitizer's memory is not the sandbox's.";
  limit_memory_of_all_tasks(200 << 20);  // There is room for one.
  const auto one_of_two = [&] {
    int questions = 0;
    return with_a_large_one([&] {
      EXPECT_GE(bytes_of_all_tasks(), 120 << 20);
      EXPECT_GE(memory_with_sandboxes_bytes(), 120 << 20);
      std::this_thread::sleep_for(20ms);
      return ++questions < 25 ? "go on" : "";
    });
  };
  auto other = std::async(std::launch::async, one_of_two);
  EXPECT_TRUE(one_of_two());
  EXPECT_TRUE(other.get());
  limit_memory_of_all_tasks(UINT64_MAX);
}

TEST(Sandbox, ALargeOneWhoseReadHangsGivesWayAndBeginsAgainIfTheReadReturns) {
  if (is_sanitized) GTEST_SKIP() << "A sanitizer's memory is not the sandbox's.";
  limit_memory_of_all_tasks(140 << 20);  // Two would be too many even for a moment.
  Pulse pulse;
  const Pulse::Scope watched(&pulse);
  int reads = 0;
  EXPECT_TRUE(with_a_large_one([&] {
    if (++reads > 1) return "";
    // It may be handed back on a busy machine, as a task would be.
    const auto other = [] {
      for (int tries = 0; tries < 3; ++tries) {
        int questions = 0;
        const auto slowly = [&] {
          std::this_thread::sleep_for(100ms);
          return ++questions < 25 ? "go on" : "";
        };
        if (with_a_large_one(slowly)) return true;
      }
      return false;
    };
    EXPECT_TRUE(std::async(std::launch::async, other).get());
    return "";
  }));
  EXPECT_EQ(reads, 2);
  limit_memory_of_all_tasks(UINT64_MAX);
}

TEST(Sandbox, AnIdleOneGivesWayToTasks) {
  if (is_sanitized) GTEST_SKIP() << "A sanitizer's memory is not the sandbox's.";
  limit_memory_of_all_tasks(200 << 20);
  SandboxTerms terms = terms_about("idle and large");
  terms.processor_time = 60s;
  terms.opening = "grow a little";
  const pid_t first = pid_of(terms);
  MemoryMeter task{.limit_bytes = 200 << 20, .held_bytes = 190 << 20};
  EXPECT_TRUE(task.check());
  EXPECT_FALSE(are_tasks_past_their_limit());
  // Its idle time lasts longer than this.
  for (int looks = 0; looks < 400 && exists(first); ++looks) std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(exists(first));
  limit_memory_of_all_tasks(UINT64_MAX);
}

}  // namespace
}  // namespace patchcensus

int main(int argc, char** argv) {
  patchcensus::serve_if_asked(argc, argv);
  patchcensus::use_sandboxes(/*most_idle=*/4);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
