// patchcensus control, patchcensus ledger backup|restore|take-over, and patchcensus store
// claim|check|accept-losses
#include <sys/stat.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/output_file.h"
#include "node/backup.h"
#include "node/control_node.h"
#include "node/etcd_command.h"
#include "node/store_commands.h"
#include "node/store_watch.h"
#include "store/files.h"

namespace patchcensus {
namespace {

struct Options {
  std::string config_file;
  ConfigOverrides overrides;
  std::string local_cluster;
  std::string backup_file;
  std::string losses_file;
  bool overwrite = false;
  bool rehearsal = false;
  bool accepts_loss = false;
  bool gives_back = false;
};

std::shared_ptr<Options> add_config_options(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("--config", options->config_file, "A control node's file from `cluster init`")
      ->required();
  command.add_option("--dir", options->overrides.dir, "The node's folder, if not the file's")
      ->envname("PATCHCENSUS_NODE_DIR");
  return options;
}

// Even if nothing is there yet. Reading a link evades the kernel's guard against one that a
// stranger has put in a shared folder, so only our own and root's are followed.
Result<std::filesystem::path> behind_links(std::filesystem::path path) {
  constexpr int most_links = 40;
  for (int links = 0; links < most_links; ++links) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0 || !S_ISLNK(status.st_mode)) return path;
    std::error_code cause;
    const std::filesystem::path target = std::filesystem::read_symlink(path, cause);
    if (cause || (status.st_uid != geteuid() && status.st_uid != 0)) break;
    path = path.parent_path() / target;
  }
  return fail(Problem::bad_input,
              "{} is another user's link, or leads in a circle; name the file itself.",
              path.string());
}

void add_backup(CLI::App& ledger) {
  auto& command = *ledger.add_subcommand("backup", "Save the ledger of a running cluster");
  const auto options = add_config_options(command);
  command.add_option("FILE", options->backup_file, "Where to save it")->required();
  // Saves removing an old backup first, which was not measured. Off so that a slip destroys
  // nothing; turn it on to replace one. See journal/operations.md.
  command.add_flag("--overwrite", options->overwrite, "Replace FILE if it exists");
  on_run(command, [options]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    if (is_stream(options->backup_file)) {
      return fail(
          Problem::bad_input,
          "A backup is checked before it is kept, so it needs a plain file, which {} is not.",
          options->backup_file);
    }
    if (are_one_file(options->backup_file, options->config_file) ||
        lies_in(options->backup_file, ledger_dir(config))) {
      return fail(Problem::bad_input,
                  "{} is one of the node's own files; save the backup elsewhere.",
                  options->backup_file);
    }
    TRY_ASSIGN(const std::filesystem::path file, behind_links(options->backup_file));
    if (std::error_code ignored; !options->overwrite && std::filesystem::exists(file, ignored)) {
      return fail(Problem::bad_input, "{} exists; add --overwrite to replace it.",
                  options->backup_file);
    }
    return back_up_ledger(config, file);
  });
}

void add_restore(CLI::App& ledger) {
  auto& command = *ledger.add_subcommand(
      "restore", "Put a backup on a stopped control node, where it only reads until `take-over`");
  const auto options = add_config_options(command);
  auto* file = command.add_option("FILE", options->backup_file, "What `ledger backup` saved");
  // Keeps what the ledger took after the last backup. Off because the disk may lack jobs that were
  // acknowledged; turn it on when the ledger cannot heal and this disk is newer than every backup.
  // It was tried once, and its gain was not measured. See journal/operations.md.
  auto* from_disk =
      command.add_flag("--from-disk")->description("Use this node's own disk instead");
  // Lets a cluster go on whose best disks are gone. Off because the take-over then wipes any that
  // are not; turn it on only when they are. There is no gain to measure. See
  // journal/bugs/backups/o3-lagging-disk.md.
  command.add_flag("--accept-loss", options->accepts_loss, "Even if another node's disk had more")
      ->needs(from_disk);
  // Lets a ledger that has lost the store have it again. Off because that drops all that the newer
  // one has acknowledged; turn it on after a take-over by mistake. There is no gain to measure. See
  // journal/bugs/backups/o51-disk-from-before-a-take-over.md.
  command
      .add_flag("--give-back", options->gives_back, "Even if the disk is from before a take-over")
      ->needs(from_disk);
  on_run(command, [options, file, from_disk]() -> Result<> {
    if (file->count() + from_disk->count() != 1) {
      return fail(Problem::bad_input, "Give either a backup's FILE or --from-disk.");
    }
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    const DiskMustHave must_have = options->accepts_loss ? DiskMustHave::nothing
                                   : options->gives_back ? DiskMustHave::all_of_a_former_ledger
                                                         : DiskMustHave::everything;
    TRY(restore_ledger(config, *file ? std::optional(options->backup_file) : std::nullopt,
                       must_have));
    fmt::print(stderr,
               "The ledger is restored on {}, where it only reads. Start that node to look at it. "
               "To let it replace the cluster's, run `patchcensus ledger take-over`.\n",
               config.name);
    return {};
  });
}

void add_take_over(CLI::App& ledger) {
  auto& command = *ledger.add_subcommand(
      "take-over", "Give the store to the restored ledger, while all control nodes are stopped");
  on_run(command, [options = add_config_options(command)]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    TRY(take_over_store(config));
    fmt::print(stderr, "The ledger on {} now owns the store. Start every control node.\n",
               config.name);
    return {};
  });
}

void add_claim(CLI::App& store) {
  auto& command = *store.add_subcommand(
      "claim", "Mark an unused store as a new cluster's, if `cluster init` could not reach it");
  on_run(command, [options = add_config_options(command)]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    return claim_store_of(config);
  });
}

void add_check(CLI::App& store) {
  auto& command = *store.add_subcommand(
      "check", "Read all that the ledger needs, and list what is missing, damaged or archived");
  on_run(command, [options = add_config_options(command)]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    const auto extent = [](const StoreCheck& check) {
      return fmt::format("Read {} objects and {} MiB", check.objects_read(),
                         check.bytes_read() >> 20);
    };
    const auto show_progress = [&](const StoreCheck& so_far) {
      if (isatty(STDERR_FILENO) == 0) return;
      fmt::print(stderr, "\r\033[K{}", so_far.has_tried_all() ? "" : extent(so_far));
    };
    TRY_ASSIGN(const CheckedStore checked, check_whole_store(config, show_progress));
    const StoreCheck& check = checked.check;
    const std::vector<Loss> losses = check.losses();
    const std::vector<Loss> accepted = check.losses(/*are_accepted=*/true);
    TRY_ASSIGN(OutputFile out, OutputFile::stream("/dev/stdout"));
    for (const Loss& loss : losses) TRY(out.write(loss.line()));
    for (const Loss& loss : accepted) TRY(out.write(loss.line()));
    TRY(out.close());
    for (const Need& need : check.put_off())
      fmt::print(stderr, "The store keeps failing for {} of {}.\n", need.key, need.purpose->name);
    TRY(checked.outcome);
    if (!losses.empty()) {
      return fail(Problem::damaged,
                  "{}, and found {} lost that nobody has accepted; put them back, or give this "
                  "list to `patchcensus store accept-losses`.",
                  extent(check), losses.size());
    }
    fmt::print(stderr, "{}. {}\n", extent(check),
               accepted.empty() ? "Nothing is lost." : "All losses have been accepted.");
    return {};
  });
}

void add_accept_losses(CLI::App& store) {
  auto& command = *store.add_subcommand(
      "accept-losses", "Let the cluster go on without the objects that `store check` has listed");
  const auto options = add_config_options(command);
  command.add_option("LIST", options->losses_file, "What `store check` printed")->required();
  on_run(command, [options]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    TRY_ASSIGN(const std::string lines, as_bad_input(read_file(options->losses_file)));
    TRY_ASSIGN(const std::vector<Loss> losses, parse_losses(lines));
    TRY(accept_losses_of(config, losses));
    fmt::print(stderr, "Losses that are now accepted: {}.\n", losses.size());
    return {};
  });
}

}  // namespace

void add_control_commands(CLI::App& app) {
  auto& control = *app.add_subcommand("control", "Run a control node, with its etcd and NATS");
  const auto options = add_config_options(control);
  control.add_option("--local-cluster", options->local_cluster)->group("");  // For `cluster up`.
  // Keeps a rehearsal whose restore failed from starting as a real node. Off because a real node
  // has no restored ledger; turn it on for every rehearsal. There is no gain to measure. See
  // journal/bugs/backups/c6-rehearsal-as-a-twin.md.
  control.add_flag("--rehearsal", options->rehearsal,
                   "Start only if `ledger restore` has filled the folder");
  on_run(control, [options]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    if (options->rehearsal && !has_restored_ledger(config)) {
      return fail(Problem::bad_input,
                  "{} holds no restored ledger; run `patchcensus ledger restore` first.",
                  config.dir);
    }
    return run_control_node(config, options->local_cluster, options->rehearsal);
  });

  auto& ledger =
      *app.add_subcommand("ledger", "Back up or restore the record of jobs, maps and users");
  ledger.require_subcommand(1);
  add_backup(ledger);
  add_restore(ledger);
  add_take_over(ledger);

  auto& store = *app.add_subcommand("store", "Set up or check a cluster's store");
  store.require_subcommand(1);
  add_claim(store);
  add_check(store);
  add_accept_losses(store);
}

}  // namespace patchcensus
