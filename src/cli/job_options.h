// The flags that describe a job, made from the options that the analyses declare.
#pragma once

#include <map>

#include "analyses/analysis.h"
#include "cli/command.h"
#include "cli/region_options.h"

namespace patchcensus {

// Must stay where it is, and alive, until the command has run.
class JobOptions {
 public:
  // Without an analysis, the command takes --kind and shows the options of a census.
  void add_to(CLI::App& command, bool on_a_cluster, const Analysis* analysis = nullptr);

  [[nodiscard]] Result<Job> job() const;

  // For a command that is no job, but shares some options. It gave add_to an analysis of its own.
  [[nodiscard]] Result<Job> shared_options() const;

  // On one machine, the file for each output that is wanted, by the output's name.
  [[nodiscard]] const std::map<std::string, std::string>& files() const { return files_; }

  // Each output that the command is to write, and the side files that it would replace or remove.
  [[nodiscard]] std::vector<std::string> output_paths() const;

  // Each output replaces a whole file, so none may be another output, or a file that an option
  // names. Only the readers of a map and of regions know all their files, so they do that check.
  [[nodiscard]] Result<> check_outputs(const Job& job) const;

  [[nodiscard]] Result<> check_no_option_names(const std::vector<std::string>& paths) const;

  RegionOptions regions;
  bool keeps_outputs = false;  // In a cluster's store, in place of files. Set it before add_to.

 private:
  [[nodiscard]] std::vector<std::string> named_outputs() const;
  [[nodiscard]] Result<Json> given_json() const;
  void add_option(CLI::App& command, const Option& option, const std::string& group);
  void add_output(CLI::App& command, const Option& option, const std::string& group);
  [[nodiscard]] Result<> put_flags_into(Json& request, const Analysis& analysis) const;

  bool on_a_cluster_ = false;
  const Analysis* analysis_ = nullptr;
  std::optional<std::string> kind_;
  std::string json_ = "{}";
  std::map<std::string, std::vector<std::string>> texts_;  // By flag, of those that were given.
  std::map<std::string, std::string> files_;               // Empty texts if they are kept.
};

}  // namespace patchcensus
