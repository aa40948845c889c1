// Lets a check see what GDAL reads, in whichever file and beneath however many VRTs.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace patchcensus {

// GDAL takes the members of an archive from handlers of its own. With this before its name, a
// member passes through our file system, and so can be watched too.
inline constexpr char watched_prefix[] = "/vsiwatch/";

// Each `path` is one that GDAL can open. What these calls themselves read is not watched.
class ReadWatch {
 public:
  virtual ~ReadWatch() = default;

  virtual void on_read(const std::string& /*path*/, uint64_t /*offset*/,
                       std::string_view /*bytes*/) {}
  virtual void on_absent(const std::string& /*path*/) {}

  // A read has run past the end of its file. Returns whether it has filled in the rest.
  [[nodiscard]] virtual bool on_end(std::span<char> /*rest*/) { return false; }

  // The watch of this thread, or null.
  [[nodiscard]] static ReadWatch* current() { return slot(); }

  // Sets that, for as long as it lives.
  class Scope {
   public:
    explicit Scope(ReadWatch* watch) : outer_(std::exchange(slot(), watch)) {}
    ~Scope() { slot() = outer_; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    ReadWatch* outer_;
  };

 private:
  static ReadWatch*& slot() {
    thread_local ReadWatch* watch = nullptr;
    return watch;
  }
};

}  // namespace patchcensus
