# Restarts one approved batch of the hosts of the play, and includes itself for the others.
- name: Wait for the approval of a batch
  ansible.builtin.command: >-
    {{ settings.command }} node ok-to-stop --batch --wait --reserve {{ settings.reserve }} --wait-timeout {{ settings.wait_timeout }}
    {{ ansible_play_batch | map('extract', hostvars) | rejectattr('restart', 'defined') | map(attribute='identity.node_id') | join(',') }}
  register: approval
  delegate_to: localhost
  run_once: true

# From the approval on, a finalization counts these nodes as old.
- name: Check the format
  ansible.builtin.import_tasks: check_format.yaml

- name: Restart the batch
  ansible.builtin.include_tasks: restart_node.yaml
  when: identity.node_id | string in approval.stdout_lines

# An attack may block single nodes at any time. A faulty program or configuration affects all.
- name: Require that at least half of the batch is ready
  vars:
    batch: "{{ ansible_play_batch | map('extract', hostvars) | selectattr('identity.node_id', 'in', approval.stdout_lines | map('int') | list) }}"
    statuses: "{{ batch | selectattr('readiness.status', 'defined') | map(attribute='readiness.status') | list }}"
  ansible.builtin.assert:
    that: 2 * (statuses | select('eq', 200) | list | length) >= statuses | length
    fail_msg: Most of the nodes {{ approval.stdout_lines | join(',') }} are not ready after their restart. See their logs, and then repeat the playbook, or roll back.
    quiet: true
  run_once: true

- name: Continue with the next batch
  ansible.builtin.include_tasks: restart_batches.yaml
  when: restart is not defined
