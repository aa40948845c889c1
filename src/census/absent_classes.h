// Finds the classes that a job's reclass or contrast names but that are not there, as after a typo.
//
// The warning must be the same from a file and from an imported map. An import knows the classes of
// the whole map, and a file tells them only to whoever reads all of it. So they are used when the
// job reads the whole map anyway, or the map is small. Beyond that, a result's own classes show
// what its window lacks.
//
// Regions have no one result to show that. An import then still uses its classes. A large file is
// searched in a sample and under the regions, so it may also name a rare class that lies elsewhere.
// The warning says "absent from the regions", which is true of both.
#pragma once

#include <mutex>
#include <set>

#include "census/job.h"
#include "grid/source.h"
#include "metrics/totals.h"
#include "regions/region_set.h"

namespace patchcensus {

// Of the classes that the job names, those to report as absent from a map that has `classes`.
[[nodiscard]] std::set<Code> absent_from_map(const Job& job, const MapInfo& map,
                                             std::span<const Code> classes);

// `totals` are those of the job's one landscape, or null if it has regions.
[[nodiscard]] std::vector<std::string> warnings_about_classes(const Job& job, const MapInfo& map,
                                                              const std::set<Code>& absent,
                                                              const Totals* totals);

// Gives absent_from_map() for any source. It looks at a file's cells as the census reads them.
class ClassWatcher final : private CellSource {
 public:
  // Requires: `source` and `job` outlive it.
  ClassWatcher(const CellSource& source, const Job& job);

  // What the census should read from.
  [[nodiscard]] const CellSource& source() const;

  // After the census. `regions` are the job's, and may be left out for a small map.
  [[nodiscard]] Result<std::set<Code>> absent(const RegionSet* regions = nullptr) const;

 private:
  [[nodiscard]] const MapInfo& info() const override { return source_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return source_.chunk_shape(); }
  [[nodiscard]] Result<> check_unchanged() const override { return source_.check_unchanged(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override;
  [[nodiscard]] std::set<Code> unseen() const;
  void note(Code code) const;

  const CellSource& source_;
  const Job& job_;
  bool is_watching_;
  mutable std::mutex mutex_;
  mutable std::set<Code> unseen_;
};

}  // namespace patchcensus
