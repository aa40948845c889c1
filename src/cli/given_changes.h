// The edits, barriers and mask that a command's options name.
#pragma once

#include "analyses/open_inputs.h"
#include "cli/command.h"

namespace patchcensus {

// On one machine. It reads each file once, for all the maps of a command.
class LocalChanges {
 public:
  // No file may be made of any of `outputs`.
  [[nodiscard]] static Result<LocalChanges> load(const Job& job,
                                                 const std::vector<std::string>& outputs);

  [[nodiscard]] Result<OpenChanges> on(const MapInfo& map, bool for_verify);

  [[nodiscard]] Result<> check_unchanged() const;

  [[nodiscard]] const GivenChanges& given() const { return given_; }
  [[nodiscard]] const CellSource* mask() const { return last_.mask.get(); }  // Null without one.

 private:
  GivenChanges given_;
  OpenChanges last_;
  std::string last_grid_;
  std::optional<std::string> first_crs_;
};

// --as, for a command that otherwise reads its file as regions.
void add_shape_use_option(CLI::App& command, std::string& use);

// For a cluster: takes the shapes that are no stored set's name out of the job's request, and gives
// them as members of its body, each with a comma after it.
[[nodiscard]] Result<std::string> take_shapes_to_send(Job& job,
                                                      const std::vector<std::string>& outputs);

}  // namespace patchcensus
