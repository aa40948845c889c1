#include "store/file_creation.h"

#include <unistd.h>
#include <atomic>
#include <chrono>
#include <thread>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

std::atomic<int> under_way = 0;
std::atomic<bool> is_stopped = false;

}  // namespace

FileCreation::FileCreation() {
  ++under_way;
  if (!is_stopped) return;
  --under_way;
  while (true) pause();
}

FileCreation::~FileCreation() {
  --under_way;
}

void stop_file_creation() {
  is_stopped = true;
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  while (under_way > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace patchcensus
