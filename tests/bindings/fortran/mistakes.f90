! Every mistake comes back as a code and a message, and the program carries on.
program mistakes
  use checks
  implicit none
  character(40) :: padded
  real :: t(4, 3), deep(1, 1, 1, 1, 1, 1, 1, 1, 1)
  type(sluice_declaration) :: never_created
  type(sluice_piece) :: never_set(1)
  t = 1; deep = 1

  call client%connect(status, "no-such-cluster.json   ", timeout=0.1)
  call refused(sluice_unavailable, "no-such-cluster.json")
  call expect(status%retryable(), "a missing cluster may yet start")
  call client%open_writer("ocean", 0, writer, status)
  call refused(sluice_invalid_argument, "client is null or not open")
  call writer%put(0, "t", t, status)
  call refused(sluice_invalid_argument, "writer is null or not open")
  call step%get("t", t, status)
  call refused(sluice_invalid_argument, "step is null or not open")

  padded = "ocean"
  call begin(padded)
  call client%open_reader("ocean", "analysis    ", 0, reader, status); call ok()
  block
    character(24) :: one, other
    call sluice_draw_run_name(one(:19), status)
    call refused(sluice_invalid_argument, "20 characters")
    call sluice_draw_run_name(one, status); call ok()
    call sluice_draw_run_name(other, status); call ok()
    call expect(len_trim(one) == 20 .and. one /= other, "drawn names differ")
  end block
  call layout%set_array("t", sluice_float32, status, [4, -3])
  call refused(sluice_invalid_argument, "negative")
  call layout%set_array("t", sluice_float32, status, [4, 3], fill=0d0)
  call refused(sluice_invalid_argument, "fill value")
  call layout%set_array("t", sluice_float32, status, [4, 3], dims=["x"])
  call refused(sluice_invalid_argument, "dims")
  call layout%set_array("t", 99, status, [4, 3])
  call refused(sluice_invalid_argument, "element type")
  call layout%set_array("t", sluice_float32, status, [1, 1, 1, 1, 1, 1, 1, 1, 1])
  call refused(sluice_too_large, "9 axes")
  padded = "t"
  call layout%set_array(padded, sluice_float32, status, [4, 3]); call ok()

  call never_created%create(1, status, expected_bytes=1e6)
  call refused(sluice_invalid_argument, "expected_bytes")
  call never_created%create(1, status, queue_limit=-1)
  call refused(sluice_invalid_argument, "queue_limit")
  call never_created%create(1, status, open_steps=-1)
  call refused(sluice_invalid_argument, "open_steps")
  call never_created%create(1, status, puts_per_rank=-1)
  call refused(sluice_invalid_argument, "puts_per_rank")
  call writer%put(0, "t", t, status, declaration=never_created)
  call refused(sluice_invalid_argument, "not been created")
  call writer%put(0, never_set, status, layout)
  call refused(sluice_invalid_argument, "never set")
  call writer%put(0, "t", t, status, [0, 1], layout)
  call refused(sluice_invalid_argument, "count from 1")
  call writer%put(0, "t", t, status, [1], layout)
  call refused(sluice_invalid_argument, "one index for each dimension")
  call writer%put(0, "t", deep, status, declaration=layout)
  call refused(sluice_invalid_argument, "more than 8")
  call writer%put(0, repeat("t", 256), t, status, declaration=layout)
  call refused(sluice_invalid_argument, "longer than 255")
  call writer%put(0, "t", t, status, declaration=layout, timeout=-1.0)
  call refused(sluice_invalid_argument, "negative")
  call writer%put(-1, "t", t, status, declaration=layout)
  call refused(sluice_invalid_argument, "step")
  call writer%put(0, "t", dble(t), status, declaration=layout)
  call refused(sluice_invalid_argument, "float32")
  call writer%put(0, "t", t, status, [2, 1], layout)
  call refused(sluice_invalid_argument, "'t'")

  call writer%put(0, "t", t, status, declaration=layout, timeout=sluice_forever); call ok()
  call open_next()
  call step%get("salt", t, status)
  call refused(sluice_no_such_array, "salt")
  t = 0
  call step%get(padded, t, status); call ok()
  call expect(all(t == 1), "padded and trimmed names match")

  call client%retire("ocean", "analysis", status, rank=-1)  ! In C, that is the whole group.
  call refused(sluice_invalid_argument, "negative")

  call client%rewind("ocean", 0, status); call ok()
  call writer%put(1, "t", t, status, declaration=layout)
  call refused(sluice_rewound, "ocean")
  call reader%release(0, status)
  call refused(sluice_rewound, "ocean")
  call reader%next(step, status)
  call refused(sluice_rewound, "ocean")
  call expect(status%step == 0, "a rewind names its first discarded step")
  call reader%confirm(status); call ok()
  call client%connect(status); call ok()  ! As a restarted process would.
  call client%open_reader("ocean", "analysis", 0, reader, status); call ok()
  call client%open_writer("ocean", 0, writer, status); call ok()
  call writer%put(1, "t", t, status, declaration=layout); call ok()
  call reader%next(step, status); call ok()
  call expect(step%attempt() == 1, "a step shows its attempt")
end program
