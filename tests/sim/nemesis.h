// Injects the plan's faults. Each is a script that also undoes what can be undone.
//
// Faults that only cost time overlap freely. One that destroys data waits until the cluster says
// that it is protected, as an operator would, and no node restarts until it says so again.
#pragma once

#include <list>

#include "sim/checker.h"
#include "sim/operator.h"
#include "sim/workload.h"

namespace sluice::sim {

class Nemesis {
 public:
  Nemesis(const Stage& stage, Cluster& cluster, Workload& workload, Checker& checker);

  void Start() { Launch(Storm()); }
  void AwaitProtection() { Launch(operator_.AwaitProtection()); }
  void AwaitRackProtection() {
    Launch(operator_.AwaitStatus("racks", &ClusterStatus::is_rack_protected));
  }
  void ForgetLostFiles() { Launch(operator_.Forget()); }
  // The storm is over, every fault has been undone, and any wait for protection has ended.
  [[nodiscard]] bool Calm() const { return active_ == 0; }
  // In words, for when it is not.
  [[nodiscard]] std::string Awaiting() const {
    return operator_.awaiting().empty() ? "the end of a fault" : operator_.awaiting();
  }
  // For how long it has kept most hosts off, in all. No cluster could get on in that time.
  [[nodiscard]] Duration TimeWithoutPower() const {
    return without_power_ + (power_cut_at_ ? loop_.Now() - *power_cut_at_ : Duration());
  }

 private:
  using Victims = std::vector<Machine*>;
  enum class DiskLoss : std::uint8_t { kOlder, kWhole, kMemory, kTorn, kRottenCopy };
  // One or more reboots of all hosts, with some devices mounted late each time.
  struct LateBoot {
    bool operator_accepts = false;
    bool may_have_stand_ins = true;
    Machine* spared = nullptr;              // Its state folder is always there.
    Victims dead{};                         // They went down well before the others.
    Victims ahead{};                        // Their disks alone have the last entries.
    std::set<std::string> mislaid_hosts{};  // That have booted without a state folder.
  };

  Script Storm();
  Script AwaitBusyMoment();
  void Launch(Script script);
  Script Inject(Fault fault);

  Script Pause(Process& process, const char* what);
  Script StallThread();
  Script Isolate();
  Script CutLinks();
  Script ResetConnections();
  Script SlowLink();
  Script Throttle();
  Script BadFlash();
  Script BadLog();
  Script BadLedgerDisks();
  Script Restart(Victims victims);
  Script KillRank();
  // The operator changes one stream at a time, and waits for the answer.
  Script InTurn(Script change);
  Script Rewind();
  Script Abort();
  Script Retire();
  Script RestartFromCheckpoint(const StreamPlan& stream);
  Script Join();
  Script Drain();
  Script AddReplacement(const Machine& leaving, const std::string& host);
  Script FinishDrain(const Machine& leaving);

  Script WithStepsHeld(Script fault);
  void EndHoldAfter(Duration wait, const io::Lifetime& hold);
  Script Destroy(Script loss);
  Script LoseDisk();
  Script CorruptFlash();
  Script LoseNode();
  Script LoseDuringMove();
  Script LosePastParity();
  Script LoseLedger();
  [[nodiscard]] bool AllKnowEveryStream() const;
  Script LoseVotersForGood();
  Script AbortStepsThatDoNotOpen(const StreamPlan& stream);
  Script GoOnWithout(Victims victims);
  Script WipeVoters(Victims victims);
  Script ChooseMostVoters(Victims& victims);
  // Acts for the operator, if the folders of the `wiped` are more than the parity covers.
  Script AwaitSalvage(Victims wiped);
  Script RecoverFromSalvage();
  Script RebootMost();
  // `promised` is the status that the first power cut follows, if there is one.
  Script Reboot(Victims victims, Victims spoilt, std::vector<Disk> older,
                std::optional<ClusterStatus> promised);
  Script Outlast();
  // For as long as steps are held at most.
  void FillFlash(std::uint64_t percent);
  Script MoveFragments();
  Script PauseUntilDead();
  Script LoseDevice();
  Script RebootOnceProtected();
  Script TemptFate();
  void HangDisks(std::uint64_t percent, Duration span);
  DiskLoss AnyLossOfDisks();
  // Stops the machine first. `older` is a copy of its disk from before.
  void Spoil(Machine& machine, DiskLoss loss, Disk older);

  Script LoseRack();
  Script LoseHostsOnceProtected();
  Script CutOffRack();
  Victims InRackOf(const Machine& machine);
  // The most that such a status says may be lost.
  Victims WorstCovered(const ClusterStatus& status);

  Script UnmountForAWhile();
  Script CoverFolders();
  Script BootBeforeMounts();
  Script FallBehind(LateBoot& boot);
  Script BootOnce(LateBoot& boot);
  void ChooseLateMounts(LateBoot& boot);
  Script AcceptLossOfFolders();
  // Sleeps, and checks that a cluster which waits for a salvage changes no file.
  Script Watch(Duration span);
  Script MountInTurn(Victims victims);
  void Unmount(Machine& machine, Paths paths);
  void Mount(Machine& machine);
  // With its memory, if it runs.
  void StartAgain(Machine& machine);
  // Within the parity, or past it.
  Victims OnSomeHosts();

  Victims Present();
  [[nodiscard]] bool MayAddMachine() const;
  Machine& AnyMachine();
  // The nodes of this many hosts; of a shared host, sometimes just one.
  Victims OnHosts(std::size_t hosts);
  std::string AnyAddress();
  void Stop(Machine& machine, bool silently);
  // From too short to notice to long enough to be declared dead.
  io::Signal<bool> AWhile();

  World& world_;
  Rng& rng_;
  const Plan& plan_;
  History& history_;
  Report& report_;
  Cluster& cluster_;
  Workload& workload_;
  Checker& checker_;
  FakeLoop& loop_;
  Operator operator_;

  std::optional<Instant> power_cut_at_;  // While it lasts.
  Duration without_power_{};             // In earlier cuts.
  Instant struck_while_protected_at_{};  // By the loss of a rack, so with no repair left to do.
  std::size_t active_ = 0;
  std::size_t restarting_ = 0;
  bool destroying_ = false;
  bool changing_a_stream_ = false;
  bool draining_ = false;
  bool unmounting_ = false;
  bool corrupted_ = false;  // Nobody may notice, so no later loss is sure to be covered.
  std::list<Script> scripts_;
};

}  // namespace sluice::sim
