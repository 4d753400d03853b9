/* A successor shortens its lease wait by the time for which the fenced members have accepted no
 * request of an earlier writer. One column on four disks; all clocks advance in common ticks. Run
 * check_model.py to verify it. */

#define DISK_COUNT 4
#define LEASE_TICKS 2
#define LAST_VERSION 4
#define HAS(set, disk) (((set) >> (disk)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* By version. The last one shares no member with the first. */
byte active_sets[LAST_VERSION + 1] = {3, 3, 6, 6, 12};
byte write_sets[LAST_VERSION + 1] = {3, 7, 6, 14, 12};

byte recorded_version;
bit recorded_generation;
byte copied_set; /* The members on which a copy has installed `recorded_version`. */

byte versions[DISK_COUNT];
bit generations[DISK_COUNT];
byte request_ages[DISK_COUNT]; /* Like all ages, at most LEASE_TICKS. */
byte silences[DISK_COUNT];     /* What a fence reports, once the disk has generation 1. */
bool has_old_image;

byte writer_version; /* Of the earlier writer, which has generation 0. */
byte accepted_set;
byte send_age = LEASE_TICKS;
byte lease_ticks;

byte fenced_set;
byte least_silence = LEASE_TICKS;
byte answer_age;
bool earlier_lease_has_expired = true;

#define IS_COPYING \
  (recorded_generation == 0 && active_sets[recorded_version] != write_sets[recorded_version])

inline accept_request(disk, generation, version) {
#ifndef WITHOUT_MEMBERSHIP_SILENCE_RESET
  if :: versions[disk] < version -> request_ages[disk] = 0; silences[disk] = 0 :: else fi;
#endif
  if :: generations[disk] < generation -> silences[disk] = request_ages[disk] :: else fi;
  versions[disk] = version;
  generations[disk] = generation;
  request_ages[disk] = 0
}

inline restart_disk(disk) {
  if
  :: skip
  :: !has_old_image -> has_old_image = true; versions[disk] = 0; generations[disk] = 0
  fi;
#ifdef WITHOUT_RESTART_SILENCE_RESET
  request_ages[disk] = LEASE_TICKS;
  silences[disk] = LEASE_TICKS
#else
  request_ages[disk] = 0;
  silences[disk] = 0
#endif
}

active [DISK_COUNT] proctype disk() {
  byte id = _pid;
end:
  do
  :: d_step {
       send_age < LEASE_TICKS && HAS(write_sets[writer_version], id) && !HAS(accepted_set, id) &&
           generations[id] == 0 && versions[id] <= writer_version ->
       accept_request(id, 0, writer_version);
       accepted_set = accepted_set | (1 << id)
     }
  :: d_step { /* The controller, or a copy, installs the recorded state. */
       HAS(write_sets[recorded_version], id) ->
       accept_request(id, recorded_generation, recorded_version);
       copied_set = (IS_COPYING -> copied_set | (1 << id) : 0)
     }
  :: d_step {
       recorded_generation == 1 && HAS(active_sets[recorded_version], id) &&
           !HAS(fenced_set, id) ->
       accept_request(id, 1, recorded_version);
#ifdef WITHOUT_LEAST_SILENCE
       least_silence = silences[id];
#else
       least_silence = MIN(least_silence, silences[id]);
#endif
       fenced_set = fenced_set | (1 << id);
       answer_age = 0
     }
  :: atomic { HAS(write_sets[recorded_version] | write_sets[writer_version], id) -> restart_disk(id) }
  od
}

active proctype others() {
  byte id;
end:
  do
  :: d_step {
       for (id : 0 .. DISK_COUNT - 1) {
         request_ages[id] = (generations[id] == 0 -> MIN(request_ages[id] + 1, LEASE_TICKS) : 0);
         silences[id] = (generations[id] == 1 -> MIN(silences[id] + 1, LEASE_TICKS) : 0)
       }
       id = 0;
       send_age = MIN(send_age + 1, LEASE_TICKS);
       accepted_set = (send_age < LEASE_TICKS -> accepted_set : 0);
       answer_age = (fenced_set != 0 -> MIN(answer_age + 1, LEASE_TICKS) : 0);
       lease_ticks = MAX(lease_ticks, 1) - 1
     }
  :: d_step { /* A promotion needs a copy, which lists both active members. */
       recorded_generation == 0 && recorded_version < LAST_VERSION &&
           (!IS_COPYING || copied_set == write_sets[recorded_version]) ->
       recorded_version++;
       copied_set = 0
     }
  :: d_step {
       recorded_generation == 0 -> writer_version = recorded_version;
       accepted_set = 0;
       send_age = LEASE_TICKS
     }
  :: d_step { accepted_set = 0; send_age = 0 }
  :: d_step {
       accepted_set == write_sets[writer_version] ->
       lease_ticks = MAX(lease_ticks, LEASE_TICKS - send_age)
     }
  :: d_step { recorded_generation == 0 -> recorded_generation = 1; copied_set = 0 }
  :: d_step { /* The successor serves. */
       COUNT(fenced_set) >= 2 && answer_age + least_silence >= LEASE_TICKS ->
       earlier_lease_has_expired = lease_ticks == 0;
       assert(earlier_lease_has_expired)
     }
  od
}
