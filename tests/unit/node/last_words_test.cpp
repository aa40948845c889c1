#include "node/last_words.h"

#include <gtest/gtest.h>
#include <thread>

#include "base/process_memory.h"
#include "base/working_for.h"
#include "net/new_thread.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Through a pointer that the compiler cannot follow, so that each call keeps its frame.
size_t recurse(size_t depth);
size_t (*volatile const go_deeper)(size_t) = recurse;

size_t recurse(size_t depth) {
  return go_deeper(depth + 1) + 1;
}

[[noreturn]] void overflow_a_stack_and_name_the_job() {
  allow_last_words_on_jobs(10s);
  OffloadPool pool(1, std::nullopt);
  pool.post(for_job("deep", [] { return recurse(0); }));
  while (!job_that_crashed()) std::this_thread::sleep_for(1ms);
  _exit(job_that_crashed() == "deep" ? 0 : 1);
}

TEST(LastWords, AStackOverflowIsHeldAgainstItsJob) {
  EXPECT_EXIT(overflow_a_stack_and_name_the_job(), testing::ExitedWithCode(0), "");
}

TEST(LastWords, WorkThatMovesToANewThreadStillNamesItsJob) {
  const WorkingFor working("moved");
  on_new_thread([] {
    ASSERT_NE(WorkingFor::job_of_this_thread(), nullptr);
    EXPECT_EQ(*WorkingFor::job_of_this_thread(), "moved");
  });
}

TEST(LastWords, MemoryCountsOnceItIsTouched) {
  const uint64_t before = private_memory_bytes();
  const std::string block(64 << 20, 'x');
  EXPECT_GT(private_memory_bytes(), before + block.find_last_of('x') / 2);
}

}  // namespace
}  // namespace patchcensus
