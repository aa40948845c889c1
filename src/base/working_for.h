// Which job a thread is working for, so that a crash can be held against that job and no other.
#pragma once

#include <string>
#include <utility>

namespace patchcensus {

// For as long as it lives, on the thread that made it.
class WorkingFor {
 public:
  explicit WorkingFor(std::string job_id) : job_id_(std::move(job_id)) { current() = &job_id_; }
  WorkingFor(const WorkingFor&) = delete;
  WorkingFor& operator=(const WorkingFor&) = delete;
  ~WorkingFor() { current() = nullptr; }

  // Null if there is none. A signal handler may ask.
  [[nodiscard]] static const std::string* job_of_this_thread() { return current(); }

 private:
  static const std::string*& current() {
    thread_local const std::string* job_id = nullptr;
    return job_id;
  }

  std::string job_id_;
};

// The same work, to be done on any thread for that job.
template <class Work>
[[nodiscard]] auto for_job(std::string job_id, Work work) {
  return [job_id = std::move(job_id), work = std::move(work)] {
    const WorkingFor working(job_id);
    return work();
  };
}

}  // namespace patchcensus
