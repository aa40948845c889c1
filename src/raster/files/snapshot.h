// One version of each of a source's files. A read gives the bytes of that version, or an error.
//
// GDAL opens files by name, again for each thread, and makes the best of what goes wrong: a side
// file that it cannot read counts as absent, and a block as empty. So whatever we ask of GDAL runs
// inside Snapshot::run, where every file that it touches comes from here (file_system.h).
//
// - The first look at a name pins its version, or its absence. Every later read is compared.
// - Trouble that may pass is waited out, up to RasterOptions::patience. GDAL never sees it.
// - Any other trouble is the outcome of run(), whatever GDAL made of it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "raster/files/http_watch.h"
#include "raster/files/source_file.h"
#include "raster/files/world_files.h"
#include "raster/gdal.h"
#include "raster/open_raster.h"

namespace patchcensus {

[[nodiscard]] tl::unexpected<Error> changed(const std::string& name);

// If HDF5 meets a disk's error in a file's first bytes, it keeps a broken handle, and that process
// never opens the file again. This says whether a file has failed in a way that looks like that.
[[nodiscard]] bool may_work_in_a_new_process();

// All but pin_all() and adopt_warnings() may be called from many threads at once.
class Snapshot : public std::enable_shared_from_this<Snapshot> {
 public:
  // `source` is a raster as the user names it, or a folder that ends in a slash.
  [[nodiscard]] static Result<std::shared_ptr<Snapshot>> of(std::string source,
                                                            RasterOptions options);

  // Without a query that may be secret, so it is fit for messages.
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::vector<std::string> names_of_metadata() const;  // As in locations.h.
  [[nodiscard]] const RasterOptions& options() const { return options_; }

  // Declares that the source's folder holds these files and no others. So workers, which each have
  // a snapshot of their own, all read the same versions.
  void pin_all(const std::vector<FileVersion>& files);

  // ArcGIS's metadata among those, under `name` in any case. GDAL is not shown these files. The
  // name is whole, and the version is empty if the listing's cannot be compared with a file's.
  [[nodiscard]] std::optional<FileVersion> listed_metadata(const std::string& name) const;

  // The files in the source's folder that have been found so far.
  [[nodiscard]] std::vector<FileVersion> files() const;

  // `step` returns a Result. It fails if any file did meanwhile, even on another thread. The caller
  // must then close the datasets that it used, since they may hold what GDAL made up.
  template <class Step>
  [[nodiscard]] auto run(const Step& step) -> decltype(step()) {
    const Scope scope(this);
    // The user's own warped VRT must give the cells that gdalwarp gives.
    const ThreadSetting as_gdalwarp_does(look_up_authorities, options_.untrusted ? "NO" : "YES");
    const auto listing = list_folders_of_an_archive();
    const HttpWatch strays({.on_head = [this](const HttpExchange& each) { check_stray(each); }});
    const uint64_t failures_before = failures_;
    auto outcome = step();
    check_stray_side_files(strays);
    if (failures_ != failures_before) return fail(last_failure());
    return outcome;
  }

  // The same, for a step that opens what it needs afresh. The libraries of netCDF and HDF read
  // local files for themselves, and report a disk's error as damage. So for those an error counts
  // only if it repeats, each time after the file has answered a read of our own. The last of
  // those is of the whole file, since a disk may give its start and fail further on.
  template <class Step>
  [[nodiscard]] auto run_and_confirm_errors(const Step& step) -> decltype(step()) {
    constexpr int most_attempts = 4;
    for (int attempt = 1;; ++attempt) {
      const uint64_t failures_before = failures_;
      auto outcome = run(step);
      if (outcome || failures_ != failures_before) return outcome;
      const bool reads_all = attempt == most_attempts - 1 && may_be_the_disks(outcome.error());
      TRY_ASSIGN(const bool has_any, await_files_that_libraries_read(reads_all));
      if (has_any && attempt == most_attempts) note_lasting_error(outcome.error());
      if (!has_any || attempt == most_attempts) return outcome;
    }
  }

  // Opens each file again. This shows that they all had their versions at one moment, and covers
  // the formats whose libraries read files for themselves, such as netCDF. A side file or a chunk
  // that was absent must still be so, on a server in its other usual spellings too.
  [[nodiscard]] Result<> check_unchanged();

  // About the files that have been looked for so far.
  [[nodiscard]] std::set<std::string> warnings() const;
  void warn(std::string sentence);

  // For a file whose absence matters only to some maps. The first says whether open() got a 403.
  [[nodiscard]] bool was_denied(const std::string& name) const;
  [[nodiscard]] Result<> judge_absence(const std::string& name, bool is_denied);

  // Takes over those of the snapshot that found the files given to pin_all().
  void adopt_warnings(std::set<std::string> warnings) { warnings_ = std::move(warnings); }

  // Runs a costly check, unless one with that key has passed. Other threads wait for its outcome.
  [[nodiscard]] Result<> check_once(const std::string& key, const std::function<Result<>()>& check);

  // Repeats `attempt` while it is Problem::unavailable and patience lasts.
  [[nodiscard]] Result<> patiently(const std::function<Result<>()>& attempt);

  // The rest is for the file system. Any error but the absence of a file also fails run().
  [[nodiscard]] OpenedFile open(const std::string& name);
  [[nodiscard]] Result<> read(const std::string& name, std::unique_ptr<SourceFile>& file,
                              uint64_t offset, std::span<char> bytes);

  // The snapshot whose run() this thread is in, or null.
  [[nodiscard]] static Snapshot* current();

  // Sets that, for as long as it lives.
  class Scope {
   public:
    explicit Scope(Snapshot* snapshot);
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    Snapshot* outer_;
  };

 private:
  struct Check {
    std::mutex mutex;
    bool has_passed = false;
  };

  // Of the side files and chunks in one folder.
  struct Absences {
    std::string denied;  // The first for which the server said 403.
    bool has_404 = false;
  };

  Snapshot(std::string source, RasterOptions options);

  [[nodiscard]] std::vector<std::string> names_found() const;
  [[nodiscard]] std::map<std::string, std::string> spellings_of_the_absent() const;
  [[nodiscard]] Result<> check_is_absent(const std::string& spelling, const std::string& name);
  [[nodiscard]] Result<bool> await_files_that_libraries_read(bool reads_all);  // Are there any?
  [[nodiscard]] static bool may_be_the_disks(const Error& error);
  [[nodiscard]] OpenedFile open_once(const std::string& name);
  [[nodiscard]] OpenedFile look_for(const std::string& name) const;
  [[nodiscard]] std::string file_found_near(const std::string& name) const;
  [[nodiscard]] Result<> note_absence(const std::string& name, bool is_denied);
  [[nodiscard]] std::optional<ThreadSetting> list_folders_of_an_archive() const;
  [[nodiscard]] bool has_found_one_named_like(const std::string& url) const;
  void check_stray(const HttpExchange& answer);
  void check_stray_side_files(const HttpWatch& strays);
  static void note_lasting_error(const Error& error);
  [[nodiscard]] Error note_failure(Error error);
  [[nodiscard]] Error last_failure() const;

  std::string source_;
  RasterOptions options_;
  std::string name_;
  std::string folder_;
  bool folder_is_listed_ = false;
  std::map<std::string, std::set<FileVersion>> metadata_;  // By name, in lower case.
  std::atomic<std::chrono::milliseconds> patience_;
  std::atomic<uint64_t> failures_ = 0;

  WorldFiles world_files_;

  mutable std::mutex mutex_;
  std::map<std::string, Result<std::string>> pins_;  // By name: the version, or why it is absent.
  std::map<std::string, Check> checks_;
  std::map<std::string, Absences> absences_;
  std::set<std::string> denied_;
  std::set<std::string> unlisted_;  // Taken to be absent, since pin_all() did not name them.
  std::set<std::string> warnings_;
  Error last_failure_;
};

}  // namespace patchcensus
